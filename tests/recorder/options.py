"""What a recording does. Read once, from the command line."""

import argparse

parser = argparse.ArgumentParser()
parser.add_argument("--seed", type=int, default=1)
parser.add_argument("--nodes", type=int, default=4)
parser.add_argument("--memory", default="1G")
parser.add_argument("--seconds", type=int, default=120)
parser.add_argument("--groups", type=int, default=2, help="each has two tables, a view and a backup place")
parser.add_argument("--writers", type=int, default=4)
parser.add_argument("--readers", type=int, default=3)
parser.add_argument("--size", type=int, default=3000, help="keys in each of a night's large files")
parser.add_argument("--shape", default="wide", help="of those files, in turn: wide, tails, dups")
parser.add_argument("--rest", type=float, default=0.15, help="a writer's mean pause")
parser.add_argument(
    "--mix",
    default="all,crawl",
    help="of the groups in turn: all, crawl, outback, nights, sift, spread, reuse, flip",
)
parser.add_argument(
    "--faults",
    default="kill,node,term,pause,cut,reject,pair,deaf,mute,empty,old,blackout,slow,two",
    help="or none. Also roll, drain, rot, lose, ruin and relic; with --disks, power, outage, full and hang",
)
parser.add_argument("--disks", action="store_true", help="an ext4 image for each node")
parser.add_argument("--tmpfs", action="store_true", help="data in memory, for more commits a second")
parser.add_argument("--quick", action="store_true", help="many short faults")
parser.add_argument(
    "--impatient", type=float, default=0.03, help="the share of writers that die in mid-request"
)
parser.add_argument("--long", action="store_true", help="with keys of up to 1 MiB")
parser.add_argument("--corrections", action="store_true", help="with lines that /outback's posts replace")
A = parser.parse_args()
