# An empty value took the next option

**Found by** independent testing of 0.6.0, by a model. `submit u --request-id= --max-shrink=5` committed a table that had lost three quarters of its keys,
and `takedown add t --reason= --prefix=a --prefix=b` left `a` readable. Both exited with 0.

**Cause.** CLI11 2.1 takes `--name=` for `--name`, and then takes the next word whatever it is.

**Fix.** `spell_out` (`src/cli/arguments.cpp`) goes through the words once for all commands, with CLI11's own definitions. It turns `--name=` into
two words, and refuses a value that is one of the command's options, which is what an unquoted empty variable leaves. It also refuses an empty value
unless the option takes a key, a prefix or a text: `--max-shrink ""` and `--if-version ""` used to switch the guard off, and `--allow-empty=` switched it on.

A variable that vanishes before an operand (`--request-id $ID file`) cannot be told from what was meant.

**Test.** `tests/test_command_line.py` finds every option through `--help`, and tries all three forms on each.

**Cost.** A script that passes an empty value to mean "none" must leave the option out. A value that is spelt like an option needs `=`.
