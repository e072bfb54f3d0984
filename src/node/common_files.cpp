#include "node/common_files.h"

#include <set>

#include "input/file_samples.h"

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

// What this node's patterns match now, but did not when it listed them, has arrived since.
void check_alike(NodeContext& node, const FileLister& own, const pb::CompareListings& listings) {
  std::set<uint64_t> seen;
  for (const pb::FileListing& theirs : listings.alike()) {
    if (!seen.insert(theirs.inodes()).second) continue;
    const std::optional<Listing> files = own.find(theirs);
    if (!files || take_samples(*files).inodes != theirs.inodes())
      refuse_overlap(node, node.self.node, theirs.node(), "some of " + own.list().describe());
  }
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

void compare_listings(NodeContext& node, const FileLister::Patterns& patterns,
                      const pb::CompareListings& listings) {
  const FileLister own(node, patterns, node.self.node);
  check_alike(node, own, listings);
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
