# A signal spoilt the file that `sort` overwrote in place

Found by a tester, a model, in release 0.8.0.

**How it showed.** A SIGTERM during `sort FILE -o /dev/fd/3 3<>FILE` lost 38,313 of 2,000,000 lines.

**Cause.** The sorted lines were copied from a nameless scratch file, with signals unblocked.

**Fix.** SIGHUP, SIGINT, SIGQUIT and SIGTERM are put off until the copy has ended. That takes a handler, since a mask would pass them to another thread. The draft has a name during the copy, and is synced first if the output is an input. So after SIGKILL, a power cut or a failed write, all lines are in the scratch folder. No copy in place can be atomic.

**Test.** `sort/sort_fd_output_spoilt`.

**Cost.** One sync of the draft, when an input is overwritten in place.
