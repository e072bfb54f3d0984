# Numbers with a leading zero were octal

**Found by** independent testing of 0.6.0, by a model. `cat --part 00010` printed part 8, and `takedown lift t 010` lifted takedown 8.

**Cause.** CLI11 converts integers with `strtoull` in base 0.

**Fix.** Every integer option and operand goes through one validator, `decimal`, which reads it with `from_chars` and hands CLI11 the plain number.
It replaces `CLI::Range`. The options of jobs and the HTTP API were decimal already.

**Test.** `test_all_numbers_are_decimal` in `tests/test_command_line.py`, for every numeric option that `--help` shows.

**Cost.** `0x10` and `+5` are refused.
