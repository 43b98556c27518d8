"""The broker's planning of tape, cache space, disk time, links and slots, without I/O."""
