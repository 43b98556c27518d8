"""Certificates, TLS, tokens, capabilities and signed receipts."""
