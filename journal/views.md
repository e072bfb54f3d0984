# Views

## The problem

An archive has a nightly table and a live one, or many collections, and its clients know one URL.

## The design

The catalogue stores a view's name and tables. Opening it gives those names and one list of takedowns, through the same cache and lease as a table. The reader then opens each table, and merges them.
A stored merge was ruled out, since it would be rewritten at each append.

- **The leader makes the list of takedowns.** A table's own list leaves out what a `submit` has dropped, but another table may still have those keys. Joining the tables' lists would have shown them again after the next night.
- **The versions were current together.** An operator merges the live lines into the nightly table, and then empties the live one. A reader that opened the first before that, and the second after, would miss them.
  So it looks again at all but the last, and starts over if one has changed. Without that, 9 of 85 slowed readers lost the key in `view-misses-moved-keys`. The fault harness alone did not hit that window.
- **A view has no ordinals.** An export's parts and CDX pages are therefore cut at keys: from samples of all tables, and from the ordinals of the table with most matching lines. An export still proves itself whole, by adding up what each table has stored.
- **Memory.** The streams share one read's batches. With keys of 1 MiB each holds megabytes, so that is paid from the budget of merges, and a small node refuses what it cannot hold.

## What is left

A view is merged on one thread, and a node gets its tables' blocks without their models, so long reads cost more than a table's. That was not measured. Pages shift while the largest table changes, and a view has no `@VERSION` to hold them still; resume keys do not shift.
