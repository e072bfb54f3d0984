"""As `sole-keepers-snapshot-undoes-rollback`, but the two that have the later table stay down."""

from cases.catalogue import sole_keepers_snapshot_undoes_rollback


def show(control):
    return sole_keepers_snapshot_undoes_rollback.show(control, alone=True)
