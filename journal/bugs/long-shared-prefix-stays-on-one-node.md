# Keys with a very long shared prefix stay on one node

Known from the design. **It is open.**

**How it showed.** At `--memory 64M`, a hundred distinct keys with a shared prefix of 400 KB all went to one range. With a prefix of 400 bytes they went to all four nodes.

**Cause.** A splitter between two such keys is as long as the prefix, and a node's sample may take only 1/224 of `--memory`, since a node in the tree holds many. So the sample's keys are cut before they differ.

**Fix.** None. A higher limit was tried earlier, broke `--memory`, and was undone. A second round of samples, without the shared prefix, for a range that is one lump was not built. Random keys of 4 KB on 76 nodes are uneven for another reason: the byte bound pays
for fewer ranges than nodes ([limits](../limits.md#skew)).

**Test.** The case `long-shared-prefix-stays-on-one-node`, which is expected to fail.
