"""One or more tests for each bug that has a file in journal/, or a line in the README's known
issues.

Many spin a node, fill its flash or get it killed, so they run apart from the tests that time
commits. A case called `control` differs from its sibling only in what set the bug off."""
