# A retry with the same lines is refused if they come another way

Found by later testing, by a model.

**How it showed.** `merge --request-id night FILE`, and then the same with `< FILE`, gave "had other input; use another id". That advice merges the keys twice.

**Cause.** Files were known by their stored bytes, and streams by their lines.

**Fix.** Files are known by their lines too, unless the job reuses some and so never unpacks them. A retry from files tries their stored bytes, and then their lines.

**Left.** A `submit` that reused files must be retried from files. A new id does no harm there, since `submit` replaces the table.

**Tests.** `tests/test_read_once.py`.

**Cost.** A retry may read its files twice. A first try that reuses none reads them once less.
