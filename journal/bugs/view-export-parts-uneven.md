# The parts of a view's export were uneven

Found by a tester, a model, in release 0.8.0.

**How it showed.** With `--parts 4`, files differed a hundredfold under a takedown, and twofold if tables shared keys.

**Cause.** The cuts weighed stored bytes, at four samples a part.

**Fix.** With `--parts`, each stretch between samples is weighed by reading the view, up to 256 KiB, and heavy ones are halved until none has more than a sixteenth of a part. Weighing single samples by whether they are hidden or shared was rejected: it needs hundreds a part.

**Test.** `exports/view_export_parts_uneven`, with `overlap`.

**Cost.** The client reads the start of some dozens of stretches a part. It was not timed.
