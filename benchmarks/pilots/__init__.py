"""One real agent with emulated pilots on the real protocol."""
