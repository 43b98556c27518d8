"""The broker process: admission, staging, eviction, repair and revocation."""
