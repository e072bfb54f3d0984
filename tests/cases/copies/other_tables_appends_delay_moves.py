"""An empty node joins while another table takes steady appends. It must get its share sooner than moves stop
yielding to jobs, which PREFIXSORT_HASTE makes 100 s. In the control, that takes ten seconds."""

from cases.appends import no_rebalance_under_appends


def show(control):
    return no_rebalance_under_appends.show(control=True, haste=60 if control else 6)
