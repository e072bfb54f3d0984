"""As `cluster-restore-revives-takedowns`, but the hosts' cluster folders go back too."""

from cases.takedowns import cluster_restore_revives_takedowns


def show(control):
    return cluster_restore_revives_takedowns.show(control, whole_machines=True)
