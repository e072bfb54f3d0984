# Waiting deletes refuse all transfers

Found by a tester, a model.

**How it showed.** At the least `--memory`, two `/delete` requests that wait for a job make their node refuse other tables' transfers with 503.

**Cause.** `delete_captures` kept a transfer's turn while it waited.

**Fix.** A delete gives up its turn once it has checked its body, and waits with a body of over 64 KiB in a file. So does a post that replaces lines.
Taking a transfer's turn again would not do, since posts that wait behind the delete may hold them all. So removals have turns of their own.

**Test.** The case `waiting-deletes-refuse-all-transfers`.

**Cost.** A node runs a quarter as many removals at once as transfers, and at least one, beside them. Each holds its body and up to 2 MiB of lines.
