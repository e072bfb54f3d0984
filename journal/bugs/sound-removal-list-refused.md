# A sound removal list with a CR inside a key is refused

Found by a later tester, a model, in [this fix](cr-removal-list-removes-nothing.md).

**How it showed.** One standing list with LF line ends was used on two nights. The second failed, with advice to convert the line ends. 0.6.0 took it.

**Cause.** Any inner CR failed the job unless such a key matched, whether or not a key would stay because of it.

**Fix.** A line raises the alarm only if it has several CRs, or is all that the list holds. One CR in a line among others is taken to be part of a key.

**Test.** The case `sound-removal-list-refused`.

**Cost.** This judges the list's form, not the table. A key with several CRs, or a list of one key with a CR, is still refused once it is absent. In a list with mixed line ends, two keys that one CR joins pass if the first is absent, as in 0.6.0, and are reported as unmatched.
