# A client on more nodes than it has file descriptors

A client kept a connection to each node that it had called. Under `ulimit -n 64` on 80 nodes, `submit` failed.

Raising the soft limit is one call, and enough on most hosts, but does nothing under a low hard limit. Closing a connection after
each call would cost every batch a handshake. So the client raises its limit, and then keeps connections within half of it: a
call to a new node closes the connection that has been idle longest, or waits for one. Under `ulimit -n 24`, all commands work on 80 nodes.

- The limit is for each lane, and questions to the leader go on the control lane. With one limit, the long calls of `load --local`
  would take every connection, and its probes and its pin would starve.
- A call's timeout starts when it is sent, so waiting here is never held against a node.
- A node drops an upload whose connection closes. So transfers use at most half of a lane, which keeps their connections from being the idlest.

`verify` called two things damage that are none: a range that it could not read, and a node's own lack of descriptors, which
was reported as a disk's fault.
