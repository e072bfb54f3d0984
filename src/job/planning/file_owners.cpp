#include "job/planning/file_owners.h"

#include <set>

#include "input/listing/file_samples.h"

namespace prefixsort {
namespace {

using Comparisons = std::map<NodeId, pb::CompareListings>;

class SampleOwners {
 public:
  std::set<NodeId> find(const pb::ListedInput& listed) const {
    std::set<NodeId> nodes;
    for (const auto& [place, samples] : listed.places()) {
      for (const uint64_t hash : samples.hashes()) {
        for (auto [one, end] = by_hash_.equal_range(hash); one != end; ++one) {
          const auto [its_place, node] = one->second;
          if (may_be_one_place(its_place, place)) nodes.insert(node);
        }
      }
    }
    return nodes;
  }

  void add(NodeId node, const pb::ListedInput& listed) {
    for (const auto& [place, samples] : listed.places()) {
      for (const uint64_t hash : samples.hashes()) by_hash_.emplace(hash, std::pair(place, node));
    }
  }

 private:
  std::multimap<uint64_t, std::pair<uint64_t, NodeId>> by_hash_;
};

// What it takes to list the same files again.
pb::FileListing bare(pb::FileListing listing) {
  listing.clear_names();
  listing.clear_sketch();
  return listing;
}

// A hash of every file would not fit the byte bound. But nodes that share a place can list each other's.
void compare_neighbours(const Listings& listings, Comparisons& comparisons) {
  std::map<uint64_t, std::set<NodeId>> by_place;
  for (const auto& [node, listed] : listings) {
    for (const auto& [place, samples] : listed.places()) by_place[place].insert(node);
  }
  std::map<NodeId, std::set<NodeId>> by_first;
  for (const auto& [place, nodes] : by_place) {
    const auto lacks_samples = [&](NodeId node) { return listings.at(node).lacks_samples(); };
    if (nodes.size() > 1 && std::ranges::any_of(nodes, lacks_samples))
      by_first[*nodes.begin()].insert(nodes.begin(), nodes.end());
  }
  for (const auto& [first, nodes] : by_first) {
    for (const NodeId node : nodes) *comparisons[first].add_apart() = bare(listings.at(node).listing());
  }
}

// The first of each node, then the second of each, and so on.
template <typename Item>
std::vector<Item> take_in_turns(const std::vector<std::vector<Item>>& by_node, size_t most) {
  std::vector<Item> taken;
  for (size_t turn = 0, before = SIZE_MAX; std::exchange(before, taken.size()) != taken.size(); ++turn) {
    for (const std::vector<Item>& items : by_node) {
      if (turn < items.size() && taken.size() < most) taken.push_back(items[turn]);
    }
  }
  return taken;
}

// Nodes with different mounts cannot list each other's files, so each seeks the others' suspects in its own.
void pass_suspects(const Listings& listings, Comparisons& comparisons) {
  constexpr size_t kMostSuspects = 512;  // for one node, as they count as sorting bytes
  using Suspects = std::vector<std::pair<NodeId, uint64_t>>;
  std::map<uint64_t, std::vector<Suspects>> all;
  for (const auto& [node, listed] : listings) {
    for (const auto& [place, samples] : listed.places()) {
      Suspects& own = all[place].emplace_back();
      for (const uint64_t hash : samples.suspects()) own.emplace_back(node, hash);
    }
  }
  std::map<uint64_t, Suspects> by_place;
  for (const auto& [place, by_node] : all) by_place[place] = take_in_turns(by_node, kMostSuspects);
  for (const auto& [node, listed] : listings) {
    std::set<uint64_t, std::greater<>> places;  // the network comes last
    for (const auto& [place, samples] : listed.places()) places.insert({place, kAnyPlace});
    size_t count = 0;
    for (const uint64_t place : places) {
      for (const auto& [other, hash] : by_place[place]) {
        if (other == node || (!listed.lacks_samples() && !listings.at(other).lacks_samples())) continue;
        if (++count > kMostSuspects) break;
        pb::CompareListings::Suspects& suspects = (*comparisons[node].mutable_suspects())[place];
        suspects.add_nodes(other);
        suspects.add_hashes(hash);
      }
    }
  }
}

// Any node may have on its disk what another sees through FUSE.
void pass_looks(const Listings& listings, Comparisons& comparisons) {
  constexpr size_t kMostLooks = 128;
  std::vector<std::vector<pb::FileLook>> by_node;
  for (const auto& [node, listed] : listings)
    by_node.emplace_back(listed.looks().begin(), listed.looks().end());
  for (const pb::FileLook& look : take_in_turns(by_node, kMostLooks)) {
    for (const auto& [node, listed] : listings) {
      if (node != look.node() && !listed.places().empty()) *comparisons[node].add_looks() = look;
    }
  }
}

}  // namespace

Comparisons give_files_owners(Listings& listings, const Listings& fixed) {
  Comparisons comparisons;
  SampleOwners owners;
  Listings read = fixed;
  for (const auto& [node, listed] : fixed) owners.add(node, listed);
  for (auto& [node, listed] : listings) {
    const std::set<NodeId> earlier = owners.find(listed);
    if (earlier.empty()) {
      owners.add(node, read[node] = listed);
      continue;
    }
    // Two nodes list one folder at different times, and a file may arrive in between.
    for (const NodeId owner : earlier) {
      if (read.at(owner).listing().inodes() != listed.listing().inodes())
        *comparisons[owner].add_alike() = bare(listed.listing());
    }
    pb::ListedInput none;
    none.mutable_listing()->set_node(node);
    none.mutable_listing()->set_kept_keys(listed.listing().kept_keys());
    listed = std::move(none);
  }
  compare_neighbours(read, comparisons);
  pass_suspects(read, comparisons);
  pass_looks(read, comparisons);
  return comparisons;
}

}  // namespace prefixsort
