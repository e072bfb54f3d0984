# One crawling route held up a restore

A tester, a model, found it.

**How it showed.** With one of four machines at 300 bytes a second, a restore of 10 MB had not ended after 60 s.

**Cause.** A range went to another node only if its fetcher was down or hung.

**Fix.** Another machine races it, by the rule of [backups](crawling-host-holds-up-backup.md). Marking the node as slow was rejected, since one piece that is slow for all would then rule out every node in turn.

**Test.** The case `crawling-host-holds-up-restore`.

**Cost.** A slow range may be fetched twice.
