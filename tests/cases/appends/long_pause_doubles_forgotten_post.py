"""As `paused_node_doubles_post`, but the pause outlasts even the time that ids are kept to spare."""

from cases.appends import paused_node_doubles_post


def show(control):
    return paused_node_doubles_post.show(control, seconds=46)
