# Removal lists by range

## The problem

Every origin fetched the whole of a job's `--remove` lists, to drop the listed keys before they were sent. So a list cost its size times the number
of nodes. In release 0.4.0, a merge of 2% with a list of 1% sent 0.036 N on 8 nodes and 0.073 N on 16.

## The choice

In a merge, nearly all listed keys are in the base, and only a range's holder needs them. The client sorts the list, cuts it at the table's splitters, and stores
each chunk on the holders of its range. The holder drops the listed keys from the base and from the additions alike. On 16 nodes such a
merge of `urls` sends 0.018 N, where it sent 0.082 N. `tests/test_removal_lists.py` checks that the list is sent once.

The catch is the byte bound. D is taken after removals, so an origin that has not seen the list proves nothing of it: all of its keys may go. The job
is credited instead with two bytes for each of the base's distinct keys that the list cannot name. That decides where the old way stays:

| Case | Why every node still fetches the list |
|---|---|
| Up to 1,000 keys | It is cheap, and only then can the job say exactly which keys matched nothing |
| A quarter of the table's keys or more | Too few keys are sure to stay |
| `--remove-prefix`, or a takedown that the base lacks | Either may take any number of keys |
| `submit` | Nothing of the base is sure to stay |

An origin whose input is over eight times the list fetches it anyway, since its keys then prove their share of D.
