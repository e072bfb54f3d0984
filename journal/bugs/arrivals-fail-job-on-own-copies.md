# Arrivals failed a job where machines have copies and several nodes

Found by a tester, a model. [An earlier fix](renamed-folder-mixes-copies.md) caused it, and had noted it as a cost. It was never released.

**How it showed.** Three machines of two nodes had their own copies of the input. Files arrived in a folder and in the one around it, and every job failed with "changed while the job ran".

**Cause.** One node checks the list for each machine, and knows the times of its copies. The others fetched the lister's list, and took the two changed folders for a rename.

**Fix.** Where machines have copies, a node first asks the other nodes of its own machine for the list. Only a machine that took no part in the listing still has to guess, and it then leaves its share to the rest.

**Test.** `input/arrivals_fail_job_on_own_copies`.

**Cost.** With copies, a node may make a call to each other node of its machine, and waits some seconds for one that is paused.
