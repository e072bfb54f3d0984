#include "node/listing/common_files.h"

#include <set>

#include "base/disk_call.h"
#include "input/listing/file_samples.h"

namespace prefixsort {
namespace {

[[noreturn]] void refuse_overlap(const NodeContext& node, uint64_t one, uint64_t other,
                                 const std::string& files) {
  const auto cluster = node.cluster.get();
  fail(Fault::kBadInput,
       "nodes {} and {} would both read {:.300}; give each its own files with {{node}}, name one of them "
       "with --nodes, or use --shared",
       cluster->nodes.at(std::min(one, other)).name, cluster->nodes.at(std::max(one, other)).name, files);
}

// Whether two nodes' forms of a pattern differ only in the way to one folder.
bool lead_to_one_folder(const std::string& one, const std::string& other) {
  if (one == other) return true;
  const size_t alike =
      std::mismatch(one.rbegin(), one.rend(), other.rbegin(), other.rend()).first - one.rbegin();
  const size_t rest = one.size() - std::min(one.find('/', one.size() - alike), one.size());
  const DiskCall call(Storage::kInput);
  std::error_code absent;
  return std::filesystem::equivalent(one.substr(0, one.size() - rest), other.substr(0, other.size() - rest),
                                     absent);
}

// What this node's patterns match now, but did not when it listed them, has arrived since.
void check_alike(NodeContext& node, const FileLister::Patterns& patterns, const FileLister& own,
                 const pb::CompareListings& listings) {
  std::set<uint64_t> seen;
  for (const pb::FileListing& theirs : listings.alike()) {
    if (!seen.insert(theirs.inodes()).second) continue;
    // A listing is known by its paths, which may have its node's name in them.
    const FileLister other(node, patterns, theirs.node());
    const bool is_linked = std::ranges::equal(own.patterns(), other.patterns(), lead_to_one_folder);
    const std::optional<Listing> files = (is_linked ? other : own).find(theirs);
    if (!files || take_samples(*files).inodes != theirs.inodes())
      refuse_overlap(node, node.self.node, theirs.node(), "some of " + own.list().describe());
  }
}

void check_suspects(NodeContext& node, const FileLister& own, const pb::CompareListings& listings) {
  std::multimap<uint64_t, std::pair<uint64_t, NodeId>> by_hash;  // their places and nodes
  for (const auto& [place, suspects] : listings.suspects()) {
    for (int at = 0; at < std::min(suspects.hashes_size(), suspects.nodes_size()); ++at)
      by_hash.emplace(suspects.hashes(at), std::pair(place, suspects.nodes(at)));
  }
  std::multimap<uint64_t, std::pair<FileLook, NodeId>> by_size;
  for (const pb::FileLook& look : listings.looks()) {
    const FileLook theirs{look.bytes(), look.modified_ns(), look.changed_ns(),
                          look.path(),  look.real_path(),   look.ends()};
    by_size.emplace(look.bytes(), std::pair(theirs, look.node()));
  }
  if (by_hash.empty() && by_size.empty()) return;
  const Listing files = own.list();
  for_each_hash(files, [&](const ListedFile& file, uint64_t place, uint64_t hash) {
    for (auto [one, end] = by_hash.equal_range(hash); one != end; ++one) {
      const auto [its_place, other] = one->second;
      if (may_be_one_place(its_place, place)) refuse_overlap(node, node.self.node, other, file.path);
    }
    for (auto [one, end] = by_size.equal_range(file.bytes); one != end; ++one) {
      const auto& [look, other] = one->second;
      if (has_look(files, file, look)) refuse_overlap(node, node.self.node, other, file.path);
    }
  });
}

// Nothing if they are not to be seen from here, as in another container.
std::optional<Listing> find_theirs(const FileLister& lister, const pb::FileListing& theirs) {
  try {
    const std::optional<Listing> files = lister.find(theirs);
    return files && files->changes() == theirs.changes() ? files : std::nullopt;
  } catch (const Error& error) {
    if (error.fault() != Fault::kBadInput) throw;
    return std::nullopt;
  }
}

}  // namespace

void add_samples(const Listing& files, pb::ListedInput& listed) {
  const FileSamples samples = take_samples(files);
  for (const auto& [place, hashes] : samples.hashes)
    (*listed.mutable_places())[place].mutable_hashes()->Assign(hashes.begin(), hashes.end());
  for (const auto& [place, hashes] : samples.suspects)
    (*listed.mutable_places())[place].mutable_suspects()->Assign(hashes.begin(), hashes.end());
  for (const FileLook& look : samples.looks) {
    pb::FileLook& added = *listed.add_looks();
    added.set_node(listed.listing().node());
    added.set_bytes(look.bytes);
    added.set_modified_ns(look.modified_ns);
    added.set_changed_ns(look.changed_ns);
    added.set_path(look.path);
    added.set_real_path(look.real_path);
    added.set_ends(look.ends);
  }
  listed.set_lacks_samples(!samples.has_all);
  listed.mutable_listing()->set_inodes(samples.inodes);
}

void compare_listings(NodeContext& node, const FileLister::Patterns& patterns,
                      const pb::CompareListings& listings) {
  const FileLister own(node, patterns, node.self.node);
  check_alike(node, patterns, own, listings);
  check_suspects(node, own, listings);
  // Without {node}, a node that sees another's files has listed them too.
  if (std::ranges::equal(own.patterns(), patterns)) return;
  FileSorter all(node.store.scratch());
  for (const pb::FileListing& theirs : listings.apart()) {
    const std::optional<Listing> files = find_theirs(FileLister(node, patterns, theirs.node()), theirs);
    if (!files) continue;
    files->for_each([&](ListedFile file) {
      file.position = theirs.node();
      if (file.bytes > 0) all.add(std::move(file));
    });
  }
  all.for_each_repeat([&](const ListedFile& earlier, const ListedFile& again) {
    if (earlier.position != again.position)
      refuse_overlap(node, earlier.position, again.position, again.path);
  });
}

}  // namespace prefixsort
