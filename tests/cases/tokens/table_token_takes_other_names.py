"""A token is only for table `guest`. While the table `prod` is removed, it makes a view of that name. Readers
of `prod` must not get the guest's keys, and the operator must be able to submit `prod` again.
In the control, the token sends no request."""

from cases.rig.local import LocalCluster


def show(control):
    c = LocalCluster(3)
    c.must("submit", "prod", stdin=b"org,real)/\n")
    c.must("submit", "guest", stdin=b"org,guest)/\n")
    token = c.must("token", "create", "--allow", "write", "--table", "guest").decode().strip()
    c.must("rm", "prod")
    made = None if control else c.ask(0, "/v1/views/prod", "PUT", '{"tables": ["guest"]}', token)[0]
    served = c.ask(0, "/v1/tables/prod/keys")[1]
    status, _, said = c.attempt("submit", "prod", stdin=b"org,real)/\n")
    return (
        b"org,guest" in served or status != 0,
        f"the PUT got {made}; readers of prod get {served[:60]!r}; its submit exits {status}: {said[-100:]}",
    )
