"""Times prefixsort and Spark on one machine, on nodes with their own cores and capped links."""
