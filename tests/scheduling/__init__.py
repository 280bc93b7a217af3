"""The queue that `make test` runs the Python tests from. See CONTRIBUTING.md."""
