# One node's broken mount fails every shared job

Found by independent testing of 0.6.0, by a model.

**How it showed.** So does one node's stale S3 key.

**Cause.** Trouble that belongs to one node is taken for the input's fault.

**Fix.** A machine that cannot list or read shared input gets no more of it, and others take its share. The input is blamed once a second machine fails on the same share, three fail to list it,
or half of all machines have failed. That last rule matters: if each node has files of its own, all but the lister fail, and it must not commit its own as the whole.

**Test.** The case `one-broken-mount-fails-shared-job`.

**Cost.** A bad file is read by two machines before the job fails, and a wrong pattern is tried by up to three.
