"""The active broker's term: its election, commits, timeouts and admission of requests."""
