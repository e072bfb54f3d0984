# The rights on a view went by its name

Found by a tester, a model.

**How it showed.** A token that could not read a view listed and lifted its takedowns, added one, and removed the view. A token for exactly its tables could do none of that.

**Cause.** Reads checked a view's tables, and all other routes the name in the path.

**Fix.** Those routes send the token's tables along, and the leader judges by `TableRights` in the step in which it acts. A check in the gateway would race with a view that is made anew. A takedown needs the right to each table that it reaches, so removing a view and making it again with fewer tables gains nothing. A refusal no longer names another table.

**Test.** The case `tokens/view_rights_go_by_its_name`. `tests/test_views.py` has the other direction.

**Cost.** A token for some tables may now make a view of them under any free name.
