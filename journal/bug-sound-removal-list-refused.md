# A sound removal list with a CR inside a key is refused

Found by a later tester, a model, in [this fix](bug-cr-removal-list-removes-nothing.md). **It is open.**

**How it showed.** One standing list with LF line ends was used on two nights. The second failed, with advice to convert the line ends. 0.6.0 took it.

**Likely cause.** Any inner CR fails the job unless such a key matches, whether or not a key would stay because of it.

**Test.** The case `sound-removal-list-refused`, which is expected to fail.
