"""As `small_nodes_append_waits_for_sort`, with a post of 800 KB."""

from cases.appends import small_nodes_append_waits_for_sort


def show(control):
    return small_nodes_append_waits_for_sort.show(control, 5000)
