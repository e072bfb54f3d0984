# An export needs most machines

A cost of [the root's identity](../output-root-identity.md), which a tester, a model, noted. **It is open, and no fix is possible.**

**How it shows.** Two machines of four lose their mount of the output root. The other two could write the export, but it fails, and asks for `output-root set --node`. That command lets it go on.

**Cause.** The rule that most machines must find the identity.

**Options.** A machine can now [tell a bare mount point from a new server](export-lands-on-old-mount.md#with-an-identity), so one could leave the bare ones out of the count. But a machine whose mount of the new server has failed is bare too.

**Proof.** In one history, half of the machines have lost their mounts, and the others see the right root. In the other, the root has moved, that half has lost the new mount or is down, and the others were forgotten. Every node gives the same answers in both.
The first asks for an export, and in the second it would land on the old server with exit 0, as in `two-machines-keep-replaced-root`. So one of the two must fail, and a refusal loses nothing. The same holds for a first export among machines that see different roots.

**Test.** `exports/export_needs_most_machines`, marked.
