# A restore onto a view left an open job

A tester, a model, found it.

**How it showed.** After the refusal a job stayed `loading`, and the view could not be made again.

**Cause.** The name was checked only when the job was submitted, and outside the code that ends a refused load.

**Fix.** A load is refused at its start if the name is a view's. The same check at submission now ends the load.

**Test.** The case `restore-onto-view-leaves-open-job`.

**Cost.** None.
