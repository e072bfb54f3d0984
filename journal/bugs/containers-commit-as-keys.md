# Avro files and `ar` archives commit as keys

Found by later testing, by a model.

**How it showed.** Exit 0, with a few hundred binary keys.

**Cause.** They had no signature in the list of foreign formats.

**Fix.** Avro, `ar`, Arrow, SequenceFile and the usual starts of ORC have one. Binary files named `.snappy`, `.orc` or `.cpio` are refused by name.

**Tests.** `src/input/awkward_input_test.cpp`. The signatures of ORC were not tried on a real file.

**Cost.** None.
