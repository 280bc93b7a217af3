"""Where the campaign's time goes: `record` watches one node, and `table` adds them all up."""
