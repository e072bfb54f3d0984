# Repeated appends leaked memory

Found by a tester, a model.

**How it showed.** Each repeat of an append under its request id leaked about 600 bytes on every node.

**Cause.** A repeat was uploaded before its id was looked at, and nodes keep the account of a job that never starts.

**Fix.** A repeat is [no longer uploaded](slow-repeat-of-large-append-is-doubled.md). Other uploads that never start still leave their accounts.

**Test.** The case `appends/repeated_ids_leak_memory`.

**Cost.** None of its own.
