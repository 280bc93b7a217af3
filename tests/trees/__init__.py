"""A model of the pool's tree of groups and arrays, for `test_tree_histories.py`."""
