"""Changes of names: outputs, datasets and archive files, with their sharing, quotas, locks and expiry."""
