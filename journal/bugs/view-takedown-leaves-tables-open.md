# A takedown on a view left its tables open

Found by a tester, a model.

**How it showed.** After `takedown add VIEW`, the read-only token read the hidden keys from the view's tables, which `GET /v1/views` names.

**Cause.** A table obeyed only the takedowns under its own name, while whoever may read a view may read each of its tables.

**Fix.** The one record of a view's takedown has an id in each of the view's tables too, and the catalogue's index lists it under all those names. So reads, `diff`, exports and backups needed no change. A `submit` [keeps the keys](upgrade-drops-keys-hidden-in-view.md).
It stays with the tables if the view is removed, and reaches the new tables if the view is made anew. A leader adds missing ids before it answers its first request, which is also how the records of 0.8.0 are taken over: each is rewritten whole, so a kill only leaves the rest to the next leader.

Two other designs were thought through and not built. Looking through the views at each read would open the tables again at `view rm`. A copy in each table would multiply long lists by up to 32, and could be lifted in part.

**Test.** The case `takedowns/view_takedown_leaves_tables_open`. `tests/test_views.py` has a view that is removed and made anew.

**Cost.** A new field in the takedown's record. A takedown can no longer hide keys in only one of two views of a table.
