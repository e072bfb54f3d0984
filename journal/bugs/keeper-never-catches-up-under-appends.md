# A keeper never caught up under steady appends

Found by a tester (a model).

**How it showed.** A restarted keeper was sent the whole catalogue again and again.

**Cause.** The leader kept only its last 256 writes, and more passed during each copy.

**Fix.** While a keeper is being filled, the leader keeps up to 8 MiB of writes. If even more pass during one copy, it still begins again.

**Test.** `tests/cases/appends/keeper_never_catches_up_under_appends.py`.

**Cost.** That much more of the leader's memory, for that time.
