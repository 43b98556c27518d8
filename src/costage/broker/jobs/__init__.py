"""Jobs: their requests, inputs, bookings, order and state transitions."""
