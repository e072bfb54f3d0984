#pragma once

#include <algorithm>
#include <cstdint>

#include "catalog/config/cluster_file.h"
#include "exchange/packets.h"
#include "exchange/planning/plan.h"
#include "protocol/timing.h"

namespace prefixsort {

// How a node's one memory budget is shared out. All jobs share each part: one sort runs at a time, and
// all spill buffers draw on one pool. The rest is for code, codecs, models, connections and packets in
// flight.
struct Limits {
  explicit Limits(const ClusterFile& cluster)
      : threads(cluster.threads),
        ranges_at_once(range_slots(cluster.memory_bytes, cluster.threads, cluster.nodes.size())) {
    constexpr uint64_t kFixedBytes = 38 << 20;
    const uint64_t shared_bytes = cluster.memory_bytes - kFixedBytes;
    const uint64_t per_peer_bytes = cluster.memory_bytes / cluster.nodes.size();
    sort_bytes = std::max<uint64_t>(16 << 20, shared_bytes / 2);
    sieve_bytes = sort_bytes - std::max<uint64_t>(14 << 20, sort_bytes / 16);
    // The smallest nodes' sort takes more than its half, and their readers of long keys need room too.
    constexpr uint64_t kReadersBytes = 4 << 20;
    cache_bytes = shared_bytes / 64;
    spill_bytes = std::min((shared_bytes / 4) - (3 * cache_bytes),
                           shared_bytes - sort_bytes - (shared_bytes / 8) - kReadersBytes);
    window_bytes = std::clamp<uint64_t>(shared_bytes / 7, 8 << 20, 128 << 20);
    constexpr uint64_t kTrainingBytesPerSampleByte = 40;  // on random bytes; text takes about ten
    training_bytes = std::min<uint64_t>(sort_bytes / kTrainingBytesPerSampleByte, 5 << 20);
    beside_sort_bytes = shared_bytes / 8;
    training_beside_sort_bytes = std::min(training_bytes, beside_sort_bytes / kTrainingBytesPerSampleByte);
    sample_bytes = std::max<uint64_t>(5 << 20, shared_bytes / 32);
    merge_bytes = shared_bytes / 8 / ranges_at_once;
    long_key_bytes = merge_bytes / 12;
    chunk_bytes = std::clamp<uint64_t>(per_peer_bytes / 32, 2 << 10, 64 << 10);
    // Among many nodes a call is dear, so a packet may hold a whole slice.
    const uint64_t most_packet_bytes = std::clamp<uint64_t>(cluster.nodes.size() << 12, 64 << 10, 256 << 10);
    packet_bytes = std::clamp<uint64_t>(per_peer_bytes / 10, 16 << 10, most_packet_bytes);
    fast_packet_bytes = std::clamp<uint64_t>(per_peer_bytes / 64, packet_bytes, 256 << 10);
    block_packet_bytes = std::min<uint64_t>({per_peer_bytes >> 8, cluster.memory_bytes >> 12, 256 << 10});
    open_calls = std::clamp<uint64_t>(cluster.memory_bytes / 32 / packet_bytes, 20, 256);
    page_bytes = std::clamp<uint64_t>(per_peer_bytes / 8, 32 << 10, 1 << 20);
    replies_bytes = cluster.memory_bytes / 16;
    lets_ranges_wait = most_open_ranges(cluster.memory_bytes) > ranges_at_once;
    may_bypass_cache = sort_bytes / threads >= 64 << 20;
    view_bytes = spill_bytes / 4;
    open_segment_bytes = spill_bytes * 3 / 8;
    lookup_threads = static_cast<unsigned>(std::clamp<uint64_t>(cluster.memory_bytes >> 26, 1, 32));
    serving_threads = std::min<unsigned>(threads + 1, ranges_at_once);
  }

  size_t packet_bytes_for(const Packing& packing) const {
    return packing.fast_network ? fast_packet_bytes : packet_bytes;
  }
  size_t longest_packet_bytes_for(const Packing& packing) const {
    return std::max(packet_bytes_for(packing), packing.whole_keys ? block_packet_bytes : 0);
  }

  unsigned threads;
  unsigned ranges_at_once;
  bool lets_ranges_wait;  // beside those
  unsigned serving_threads;
  bool may_bypass_cache;  // which takes a few MiB of buffers a thread
  uint64_t sort_bytes;
  uint64_t sieve_bytes;        // of those; the rest sorts the new keys
  uint64_t beside_sort_bytes;  // for training or a list of removals, while that memory is in use
  uint64_t cache_bytes;        // each, for freed blocks, idle models and pages of indexes
  uint64_t spill_bytes;
  uint64_t window_bytes;    // of zstd input
  uint64_t training_bytes;  // the sample for a text model, if training can borrow the sort's memory
  uint64_t training_beside_sort_bytes;
  uint64_t sample_bytes;
  uint64_t merge_bytes;  // for the current keys of one merge's inputs
  size_t long_key_bytes;
  size_t chunk_bytes;
  size_t packet_bytes;        // before packing
  size_t fast_packet_bytes;   // the same where no link's queue is in the way
  size_t block_packet_bytes;  // of a run's whole blocks. Owners cut it to suit their links
  size_t open_calls;          // for packets
  size_t page_bytes;          // of a reply to a reader
  uint64_t replies_bytes;     // that wait for clients' links
  // Look-ups borrow up to so much of `spill_bytes`, while they come.
  uint64_t view_bytes;
  uint64_t open_segment_bytes;
  unsigned lookup_threads;  // that wait for the disk
};

// How many heaps the allocator may keep. Memory that is freed in one is of no use in another, so each costs
// its own peak, and a small node has no room for one a thread.
inline int heap_arenas(const ClusterFile& cluster) {
  constexpr uint64_t kBytesPerArena = 256 << 20;
  return static_cast<int>(std::clamp<uint64_t>(cluster.memory_bytes / kBytesPerArena, 1, cluster.threads));
}

// How many threads may be in each codec at once. One workspace for each of the codecs takes about 4 MiB.
inline size_t codec_workspaces(const ClusterFile& cluster) { return cluster.memory_bytes / (32 << 20); }

}  // namespace prefixsort
