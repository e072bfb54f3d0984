#include "node/listing/fixed_listing.h"

#include <algorithm>
#include <utility>

#include "input/listing/late_arrivals.h"

namespace prefixsort {

FileLister::FileLister(NodeContext& node, const Patterns& patterns, std::optional<NodeId> owner)
    : node_(node), patterns_(patterns.begin(), patterns.end()) {
  constexpr std::string_view kMark = "{node}";
  if (!owner) return;
  const std::string name = node.cluster.get()->nodes.at(*owner).name;
  for (std::string& pattern : patterns_) {
    for (size_t at = 0; (at = pattern.find(kMark, at)) != std::string::npos; at += name.size())
      pattern.replace(at, kMark.size(), name);
  }
}

Listing FileLister::list(const ListingCutoff& cutoff) const {
  return {patterns_, node_.cluster.get()->input_roots, node_.store.scratch(), cutoff};
}

// Another node may see copies of the files, with other times of change. Those must precede the job.
bool FileLister::is_as_fixed(const Listing& files, const pb::FileListing& fixed) const {
  return files.fingerprint() == fixed.fingerprint() &&
         (files.changes() == fixed.changes() ||
          (fixed.node() != node_.self.node && files.newest_change_ns() <= fixed.listed_ns()));
}

// Files that have arrived since are for the next job. The clock only finds them: the fingerprint decides.
std::optional<Listing> FileLister::find(const pb::FileListing& fixed) const {
  if (Listing now = list(); is_as_fixed(now, fixed)) return now;
  Members members{};
  if (std::cmp_equal(fixed.members_size(), members.size()))
    std::ranges::copy(fixed.members(), members.begin());
  // More folders may arrive between a round's two walks, so the second round skips all that were moved.
  for (const bool is_last : {false, true}) {
    ListingCutoff cutoff{fixed.listed_ns(), fixed.newest_object_ns()};
    Listing then = list(cutoff);
    if (is_as_fixed(then, fixed)) return then;
    cutoff.late = find_late_arrivals(then, members, fixed.began_ns());
    cutoff.skips_moved = is_last || cutoff.late.empty();
    if (Listing unmoved = list(cutoff); is_as_fixed(unmoved, fixed)) return unmoved;
    if (cutoff.late.empty()) break;
  }
  return std::nullopt;
}

}  // namespace prefixsort
