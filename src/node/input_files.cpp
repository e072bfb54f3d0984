#include "node/input_files.h"

#include <fmt/ranges.h>
#include <chrono>

namespace prefixsort {
namespace {

// Names count as sorting bytes. The cut falls between two characters.
std::string shortened(std::string names) {
  size_t end = 300;
  if (names.size() <= end) return names;
  while (end > 0 && (static_cast<uint8_t>(names[end]) & 0xc0U) == 0x80) --end;
  return names.substr(0, end) + "...";
}

}  // namespace

Listing list_files(NodeContext& node, const Patterns& patterns, bool local, ListingCutoff cutoff) {
  constexpr std::string_view kMark = "{node}";
  std::vector<std::string> own(patterns.begin(), patterns.end());
  for (std::string& pattern : own) {
    for (size_t at = 0; local && (at = pattern.find(kMark, at)) != std::string::npos; at += node.name.size())
      pattern.replace(at, kMark.size(), node.name);
  }
  return {own, node.cluster.get()->input_roots, node.store.scratch(), cutoff};
}

pb::ListedInput list_input(NodeContext& node, const pb::ListInput& request) {
  const Listing files = list_files(node, request.patterns(), request.local());
  const std::chrono::nanoseconds now = std::chrono::system_clock::now().time_since_epoch();
  pb::ListedInput listed;
  listed.set_unmatched(files.unmatched());
  pb::FileListing& listing = *listed.mutable_listing();
  listing.set_node(node.self.node);
  listing.set_files(files.files());
  listing.set_fingerprint(files.fingerprint());
  listing.set_changes(files.changes());
  listing.set_newest_object_ns(files.newest_object_ns());
  listing.set_sketch(files.sketch().bytes());
  listing.set_names(shortened(files.describe()));
  listing.set_listed_ns(static_cast<uint64_t>(now.count()));
  if (files.files() <= request.most_sizes()) {
    for (const uint64_t bytes : files.sizes()) listed.add_sizes(bytes);
  }
  return listed;
}

Listing list_fixed_input(NodeContext& node, const pb::SortSplits& command) {
  const bool local = command.input_kind() == pb::INPUT_LOCAL;
  const pb::FileListing& fixed = command.listing();
  // Another node may see copies of the files, with other times of change. Those must precede the job.
  const auto is_as_fixed = [&](const Listing& files) {
    return files.fingerprint() == fixed.fingerprint() &&
           (files.changes() == fixed.changes() ||
            (fixed.node() != node.self.node && files.newest_change_ns() <= fixed.listed_ns()));
  };
  const Listing now = list_files(node, command.patterns(), local);
  if (is_as_fixed(now)) return now.without(to_ids(fixed.known()));
  // Files that have arrived since are for the next job. The clock only finds them: the fingerprint decides.
  const Listing then =
      list_files(node, command.patterns(), local, {fixed.listed_ns(), fixed.newest_object_ns()});
  if (is_as_fixed(then)) return then.without(to_ids(fixed.known()));
  // A file that was rewritten under its old time shows only among those that are left out for being new.
  std::vector<std::string> changed = now.sketch().differences(fixed.sketch());
  if (changed.empty()) changed = then.sketch().differences(fixed.sketch());
  fail(Fault::kBadInput,
       "input is missing or has changed{}{}. When the job began, {} matched {}{}, and now it matches {}; {}",
       changed.empty() ? "" : ": ", fmt::join(changed, ", "), fmt::join(command.patterns(), " and "),
       fixed.names(), local ? "" : " on " + node.cluster.get()->nodes.at(fixed.node()).name,
       shortened(now.describe()),
       local ? "restore the files and submit again"
             : "submit again once they are still, or use --local if each node has files of its own");
}

}  // namespace prefixsort
