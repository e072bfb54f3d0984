#include "node/listing/job_lists.h"

#include <fmt/ranges.h>
#include <zstd.h>

#include "protocol/rpc.h"
#include "protocol/timing.h"

namespace prefixsort {
namespace {

// Each may be a link into an input root.
std::vector<Path> secret_places(NodeContext& node) {
  const auto cluster = node.cluster.get();
  std::vector<Path> places = {cluster->secrets, cluster->token_file(), cluster->read_only_token_file(),
                              cluster->key_file()};
  if (const char* file = ::secure_getenv("AWS_SHARED_CREDENTIALS_FILE"); file != nullptr && *file != '\0')
    places.push_back(std::filesystem::absolute(file));
  return places;
}

// The same list, to be fetched from the other nodes of this machine.
pb::FileListing held_beside(NodeContext& node, pb::FileListing fixed) {
  const auto cluster = node.cluster.get();
  fixed.clear_holders();
  for (NodeId other = 0; other < cluster->nodes.size(); ++other) {
    if (cluster->nodes[other].machine == cluster->nodes[node.self.node].machine) fixed.add_holders(other);
  }
  return fixed;
}

}  // namespace

Listing JobLists::walk(const Patterns& patterns) const {
  constexpr std::string_view kMark = "{node}";
  std::vector<std::string> own(patterns.begin(), patterns.end());
  for (std::string& pattern : own) {
    for (size_t at = 0; local_ && (at = pattern.find(kMark, at)) != std::string::npos;
         at += node_.name.size())
      pattern.replace(at, kMark.size(), node_.name);
  }
  return {own, node_.cluster.get()->input_roots, node_.store.scratch(), secret_places(node_)};
}

uint64_t JobLists::copied_by_ns(const pb::FileListing& fixed) const {
  return local_ || fixed.has_no_copies() || fixed.node() == node_.self.node ? 0 : fixed.listed_ns();
}

bool JobLists::is_as_fixed(const Listing& files, const pb::FileListing& fixed) const {
  return files.fingerprint() == fixed.fingerprint() &&
         (files.changes() == fixed.changes() || files.newest_change_ns() <= copied_by_ns(fixed));
}

void JobLists::keep(NodeId lister, const Listing& files) const {
  if (node_.lists.has_ended(job_)) fail(Fault::kCancelled, "the job has ended");
  if (slot_of(lister) == node_.self.node) {
    const auto held = node_.input_files.of(job_);
    const std::lock_guard lock(held->mutex);
    held->value.all = files;
  }
  if (!node_.store.disk().has_failed()) node_.lists.write(job_, slot_of(lister), files.stored());
}

std::optional<Listing> JobLists::held(NodeId lister) const {
  if (slot_of(lister) != node_.self.node || !node_.input_files.has(job_)) return std::nullopt;
  const auto held = node_.input_files.of(job_);
  const std::lock_guard lock(held->mutex);
  return held->value.all;
}

std::optional<Listing> JobLists::restore(const pb::FileListing& fixed, const ReadPage& read_page) const {
  try {
    FileList stored(node_.store.scratch());
    for (uint64_t page = 0; stored.end() == page * ListStore::kPageBytes; ++page)
      stored.append_bytes(read_page(page));
    Listing files = Listing::restore(stored, node_.cluster.get()->input_roots, node_.store.scratch(),
                                     copied_by_ns(fixed), secret_places(node_));
    if (is_as_fixed(files, fixed)) return files;
  } catch (const Error& error) {
    if (error.fault() == Fault::kUnreachable) throw;
  }
  return std::nullopt;
}

std::optional<Listing> JobLists::find(const pb::FileListing& fixed) const {
  if (std::optional<Listing> files = held(fixed.node()); files && is_as_fixed(*files, fixed)) return files;
  return restore(fixed,
                 [&](uint64_t page) { return node_.lists.read_page(job_, slot_of(fixed.node()), page); });
}

std::string JobLists::fetch_page(NodeId holder, const pb::FileListing& fixed, uint64_t page) const {
  pb::Request request;
  pb::ReadList& read = *request.mutable_read_list();
  read.set_lister(fixed.node());
  read.set_fingerprint(fixed.fingerprint());
  read.set_local(local_);
  read.set_page(page);
  const int64_t timeout_ms = 2 * silence_limit_ms(node_.cluster.get()->nodes.size());
  const auto reply = call<pb::ListPage>(node_.network, holder, request, {{job_, Counter::kLoad}, timeout_ms});
  std::string bytes(ListStore::kPageBytes, '\0');
  const size_t size =
      ZSTD_decompress(bytes.data(), bytes.size(), reply.packed().data(), reply.packed().size());
  if (ZSTD_isError(size) != 0) fail(Fault::kCorrupt, "cannot unpack a list of files");
  bytes.resize(size);
  return bytes;
}

pb::ListPage JobLists::serve(const pb::ReadList& request) const {
  const std::optional<Listing> files = held(request.lister());
  const std::string bytes =
      files && files->fingerprint() == request.fingerprint()
          ? files->stored().read_bytes(request.page() * ListStore::kPageBytes, ListStore::kPageBytes)
          : node_.lists.read_page(job_, slot_of(request.lister()), request.page());
  pb::ListPage page;
  std::string& packed = *page.mutable_packed();
  packed.resize(ZSTD_compressBound(bytes.size()));
  packed.resize(ZSTD_compress(packed.data(), packed.size(), bytes.data(), bytes.size(), 1));
  return page;
}

std::optional<Listing> JobLists::fetch(const pb::FileListing& fixed) const {
  std::vector<NodeId> holders(fixed.holders().begin(), fixed.holders().end());
  std::erase(holders, node_.self.node);
  std::ranges::sort(holders, {},
                    [&](NodeId holder) { return holder ^ node_.self.node; });  // to share the work
  std::string silence;
  for (const NodeId holder : holders) {
    try {
      std::optional<Listing> files =
          restore(fixed, [&](uint64_t page) { return fetch_page(holder, fixed, page); });
      if (!files) continue;
      keep(fixed.node(), *files);
      return files;
    } catch (const Error& error) {
      if (error.fault() != Fault::kUnreachable) throw;
      silence = error.what();
    }
  }
  if (!silence.empty()) fail(Fault::kUnreachable, "cannot fetch the list of the job's files: {}", silence);
  return std::nullopt;
}

Listing JobLists::get(const pb::FileListing& fixed, const Patterns& patterns) const {
  if (fixed.files() == 0) return walk({});  // another node reads the files that this one sees
  if (const std::optional<Listing> files = find(fixed)) return *files;
  try {
    // The node that has checked the list for this machine knows the times of change of its copies.
    if (const auto files = copied_by_ns(fixed) == 0 ? std::nullopt : fetch(held_beside(node_, fixed)))
      return *files;
  } catch (const Error&) {  // NOLINT(bugprone-empty-catch): the holders' list will do
  }
  std::exception_ptr silence;
  try {
    if (const std::optional<Listing> files = fetch(fixed)) return *files;
  } catch (const Error&) {
    silence = std::current_exception();
  }
  Listing now = walk(patterns);
  if (is_as_fixed(now, fixed)) {
    keep(fixed.node(), now);
    return now;
  }
  if (silence) std::rethrow_exception(silence);
  fail(Fault::kBadInput,
       "input is missing or has changed, and no node has the list of it. When the job began, {} matched {}, "
       "and "
       "now it matches {:.300}; submit again",
       fmt::join(patterns, " and "), fixed.names(), now.describe());
}

}  // namespace prefixsort
