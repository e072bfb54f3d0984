"""Of four machines, two are lost one after the other, of which one runs etcd. In the control, one is."""

from cases.catalogue import blackout_waits_for_operator


def show(control):
    return blackout_waits_for_operator.show(control, four=True)
