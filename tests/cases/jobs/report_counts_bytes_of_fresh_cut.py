"""As `report_counts_bytes_stuck_at_cut`, but the job is cancelled just after the cut."""

from cases.jobs import report_counts_bytes_stuck_at_cut


def show(control):
    return report_counts_bytes_stuck_at_cut.show(control, cancels=True)
