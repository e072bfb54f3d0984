"""Seeded inputs that try to make sorting cost more than 2 D. Each gives one list of keys a node, about
`size` bytes in all. Their bytes are random, so compression cannot hide an excess."""

from placed_input import deal, random_bytes


def numbered(rng, prefix_bytes, count):
    """Distinct prefixes without an LF."""
    chosen = rng.sample(range(255**prefix_bytes), min(count, 255**prefix_bytes))
    return [bytes((11 + number // 255**at % 255) % 256 for at in range(prefix_bytes)) for number in chosen]


def short_prefixes(prefix_bytes):
    def make(rng, nodes, size):
        prefixes = numbered(rng, prefix_bytes, size // 40)
        return deal([prefix + random_bytes(rng, size // len(prefixes)) for prefix in prefixes], nodes)

    return make


def two_byte_keys_everywhere(rng, nodes, size):
    return [numbered(rng, 2, size // 3 // nodes)] * nodes


def tiny_keys(rng, nodes, size):
    return deal(numbered(rng, 3, size // 4), nodes)


def near_twins(depth):
    """Neighbouring nodes hold keys that part after `depth` bytes and then run on for much longer."""

    def make(rng, nodes, size):
        stems = [random_bytes(rng, depth) for _ in range(size // (8 * depth + 80))]
        return deal([stem + random_bytes(rng, 3 * depth + 40) for stem in stems for _ in range(2)], nodes)

    return make


def chains(rng, nodes, size):
    """Keys branch off a stem at every depth, so a head that grows ties others that had looked settled."""
    stems = [random_bytes(rng, 200) for _ in range(1 + size // 50_000)]
    keys = [stem[:depth] + random_bytes(rng, rng.choice([0, 300])) for stem in stems for depth in range(201)]
    return deal(keys, nodes)


def huge_keys(rng, nodes, size):
    """Of the longest allowed. Only the last two need more than a byte or two."""
    stem = random_bytes(rng, 5000)
    starts = [b""] * max(nodes, size >> 20) + [stem, stem]
    return deal([start + random_bytes(rng, (1 << 20) - len(start)) for start in starts], nodes)


def a_few_keys(rng, nodes, _size):
    return [[random_bytes(rng, 2000) for _ in range(2)] for _ in range(nodes)]


def hot_key_among_tails(rng, nodes, size):
    """One node's repeats earn the planner credit, which the other keys must not spend again."""
    shares = short_prefixes(2)(rng, nodes, size // 2)
    shares[0] += [b"hot" * 30] * (size // 180)
    return shares


def whole_keys_barely_paid(rng, nodes, size):
    """Pairs on one node earn about what they cost whole. Some nodes' tails are a little too long for that."""
    shares = []
    for node in range(nodes):
        stems = [random_bytes(rng, 40) for _ in range(size // nodes // (120 + 2 * (node % 4 * 15)))]
        shares.append([stem + random_bytes(rng, 20 + node % 4 * 15) for stem in stems for _ in range(2)])
    return shares


def whole_keys_tie_the_rest(rng, nodes, size):
    """The largest source can pay for whole keys, so all try. The others cannot, and each of their heads is
    tied by one of its keys."""
    stems = [random_bytes(rng, rng.choice([4, 7, 14, 40])) for _ in range(size // 400)]
    rich = [stem + b"=" * 60 + end for stem in stems for end in (b"a", b"b")]
    return [rich, *deal([stem + random_bytes(rng, 200) for stem in stems], nodes - 1)]


def every_slice_in_every_round(rng, nodes, size):
    """Each range has a stem of its own, with a branch at each growth step on every node."""
    depths = [3, 5, 8, 12, 17, 23, 30, 39, 50, 64, 82, 104, 132, 167, 210, 264, 332, 417, 523, 655]
    stems = [random_bytes(rng, 700) for _ in range(nodes)]
    tail_bytes = size // nodes // len(stems) // 2
    return [
        [stem[:depth] + random_bytes(rng, tail_bytes) for stem in stems for depth in rng.sample(depths, 2)]
        for _ in range(nodes)
    ]


def sorted_across_nodes(rng, nodes, size):
    """Few slices are asked for, so the plan has far more ranges."""
    keys = sorted(random_bytes(rng, 4000) for _ in range(size // 4000))
    return [keys[node * len(keys) // nodes : (node + 1) * len(keys) // nodes] for node in range(nodes)]


# Heads grow to 4, 7, 10, 14, 19 ... bytes when they have no credit to go further.
FAMILIES = {
    **{f"prefix{count}": short_prefixes(count) for count in (1, 2, 3)},
    **{f"twins{depth}": near_twins(depth) for depth in (2, 4, 5, 7, 8, 10, 14, 33, 300, 5000)},
    **{
        family.__name__: family
        for family in (
            two_byte_keys_everywhere,
            tiny_keys,
            chains,
            huge_keys,
            a_few_keys,
            hot_key_among_tails,
            whole_keys_barely_paid,
            whole_keys_tie_the_rest,
            every_slice_in_every_round,
            sorted_across_nodes,
        )
    },
}
