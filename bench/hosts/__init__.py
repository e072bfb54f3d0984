"""Times jobs on real hosts. bench/README.md has the steps."""
