"""The HTTPS gateway: ranges, digests, PUT, WebDAV and the WLCG Tape REST API."""
