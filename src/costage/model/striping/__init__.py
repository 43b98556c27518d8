"""How files are split into blocks, protected by parity, and placed on servers."""
