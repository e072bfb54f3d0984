# A node with very many files stays down in silence

Found by independent testing of 0.6.0, by a model, with planted files.

**How it showed.** A node with 600,000 files never came up, and no log said why. One with 200,000 did.

**Cause.** An inventory was one message, and a message has at most 64 MiB.

**The fix.** An inventory comes in pages of 1 MiB, in the order of the changes, so each page is a true earlier state. A node is up only once the leader has its last page.

**Tests.** `ALongInventoryComesInPages` in `store_content_test.cpp`, and `test_a_node_whose_inventory_takes_several_pages_comes_up_with_all_of_it`. With 600,000 planted files, a node came up in 23 s on a busy machine.

**Cost.** A round trip for each page. `Inventory` has a new field.
