# A restored append was called discarded

Found by a tester, a model.

**How it showed.** After a restore that had its lines, a repeated append was told to use another id, which doubled them.

**Cause.** Any submit or restore since the append was taken as proof that its lines were gone.

**Fix.** Only a rollback or a removal with no later replacement is. Otherwise the refusal says that the table was replaced, and to look for the lines.

**Test.** The case `appends/restored_append_is_called_discarded`.

**Cost.** A new field in a message.
