"""A job, and readers of its steps, while nodes fail. See `python -m tests.record.jobs --help`."""
