"""As `sort_refuses_writable_output`, on a file that is mounted on its own."""

from cases.sort import sort_refuses_writable_output


def show(control):
    return sort_refuses_writable_output.show(control, bound=True)
