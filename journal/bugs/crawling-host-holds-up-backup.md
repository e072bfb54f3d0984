# One crawling route held up a backup

A tester, a model, found it.

**How it showed.** With one of four machines at 32 kbit/s, a backup that takes 2 s had not ended after 90 s.

**Cause.** A task went to a second node only if the first reported a hang.

**Fix.** Once nothing waits, another machine races a task that has taken four times the median, and at least 5 s, or 30 s if none has finished. Exports by nodes share the code, and restores the rule. At first publications were raced too, but the racer then finished an export after its command had failed, which `s3-export-stuck-after-leader-change` caught.

**Test.** The case `crawling-host-holds-up-backup`.

**Cost.** A slow task may be done twice.
