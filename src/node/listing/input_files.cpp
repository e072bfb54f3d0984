#include "node/listing/input_files.h"

#include <fmt/ranges.h>

#include "input/listing/settled_listing.h"
#include "input/tmpfs_contents.h"
#include "job/planning/known_files.h"
#include "node/listing/common_files.h"
#include "node/listing/known_set.h"

namespace prefixsort {
namespace {

FileLister lister_of(NodeContext& node, const FileLister::Patterns& patterns, bool local) {
  return {node, patterns, local ? std::optional(node.self.node) : std::nullopt};
}

// Whether a file is probably in the version before `generation`.
bool is_recalled(const ListedFile& file, const FileHistory::Recalled& past, uint64_t generation) {
  return past.generation < generation && past.stored_bytes == file.bytes && file.bytes > 0;
}

// Adds up the files that the node recalls, and returns the others.
Listing recall(NodeContext& node, const Listing& files, const pb::ListInput& request,
               pb::ListedInput::Recalled& recalled) {
  const std::shared_ptr<FileHistory> history = node.file_histories.open(request.secret());
  FileSum sum(request.secret());
  const auto recall_next = history->recall_each(files.reader());
  const Listing rest = files.select([&](const ListedFile& file) {
    const FileHistory::Recalled past = recall_next();
    if (!is_recalled(file, past, request.generation())) {
      if (past.generation < request.generation() && past.stored_bytes > 0 && recalled.resized().empty())
        recalled.set_resized(shortened(file.path));
      return true;
    }
    const bool has_text = past.text_bytes != FileHistory::kUnknown;
    if (!past.digest || !has_text) recalled.set_lacks_digests(true);
    sum.add(PieceDigest{0, file.bytes, past.digest.value_or(0), has_text ? past.text_bytes : file.bytes});
    return false;
  });
  *recalled.mutable_sum() = sum.entry();
  if (const auto marks = mark_known(files, rest, request.local())) *recalled.mutable_marks() = *marks;
  recalled.mutable_marks()->set_generation(request.generation());
  return rest;
}

// Of `must_find`, a witness heeds only the times.
pb::ListedInput witness(const FileLister& lister, const pb::ListInput& request) {
  const pb::FileListing& times = request.must_find();
  const Listing files =
      request.has_must_find() ? lister.list({times.listed_ns(), times.newest_object_ns()}) : lister.list();
  pb::ListedInput listed;
  listed.set_unmatched(files.unmatched());
  listed.mutable_listing()->set_fingerprint(files.fingerprint());
  listed.mutable_listing()->set_newest_object_ns(files.newest_object_ns());
  listed.mutable_listing()->set_files(files.files());
  return listed;
}

// All the files that a job fixed as its input.
Listing list_fixed(NodeContext& node, const HeldInput& held, const pb::SortSplits& command) {
  const bool local = command.input_kind() == pb::INPUT_LOCAL;
  const pb::FileListing& fixed = command.listing();
  // Another node reads the files that this one sees.
  if (fixed.files() == 0) return lister_of(node, {}, local).list();
  const FileLister lister = lister_of(node, command.patterns(), local);
  if (held.all && lister.is_as_fixed(*held.all, fixed)) return *held.all;
  if (std::optional<Listing> files = lister.find(fixed)) return *files;
  const Listing now = lister.list();
  // A file that was rewritten under its old time shows only among those that are left out for being new.
  std::vector<std::string> changed = now.sketch().differences(fixed.sketch());
  if (changed.empty())
    changed = lister.list({fixed.listed_ns(), fixed.newest_object_ns()}).sketch().differences(fixed.sketch());
  fail(Fault::kBadInput,
       "input is missing or has changed{}{}. When the job began, {} matched {}{}, and now it matches {}; {}",
       changed.empty() ? "" : ": ", fmt::join(changed, ", "), fmt::join(command.patterns(), " and "),
       fixed.names(), local ? "" : " on " + node.cluster.get()->nodes.at(fixed.node()).name,
       shortened(now.describe()),
       local ? "restore the files and submit again"
             : "submit again once they are still, or use --local if each node has files of its own");
}

// Has the history remember the file's digest, and the size of its text.
PieceDigest read_lines(NodeContext& node, FileHistory& history, InputPiece file, const std::string& secret,
                       const Task& task) {
  PieceDigest digest;
  std::optional<InputPiece> left = std::move(file);
  InputPieces pieces = [&] { return std::exchange(left, std::nullopt); };
  LineReaderOptions options{.max_window_bytes = node.limits.window_bytes,
                            .take_digest = [&](const PieceDigest& read) { digest = read; },
                            .secret = secret};
  history.watch(pieces, options);
  LineReader lines(pieces, options);
  const auto buffer = std::make_unique_for_overwrite<std::array<char, kMaxKeyBytes + 1>>();
  while (lines.read(buffer->data(), buffer->size()) > 0) task.check();
  return digest;
}

}  // namespace

std::string shortened(std::string names) {
  size_t end = 300;
  if (names.size() <= end) return names;
  while (end > 0 && (static_cast<uint8_t>(names[end]) & 0xc0U) == 0x80) --end;
  return names.substr(0, end) + "...";
}

pb::ListedInput list_input(NodeContext& node, uint64_t job, const pb::ListInput& request) {
  if (request.has_compare()) {
    compare_listings(node, request.patterns(), request.compare());
    return {};
  }
  const FileLister lister = lister_of(node, request.patterns(), request.local());
  if (request.as_witness()) return witness(lister, request);
  if (request.only_if_more() && lister.is_as_fixed(lister.list(), request.must_find())) return {};
  const TimedListing timed = settle_listing([&] { return lister.list(); });
  // This comes second, or a file could leave between the check and the new listing.
  if (request.has_must_find()) {
    pb::SortSplits earlier;
    earlier.set_input_kind(pb::INPUT_LOCAL);
    *earlier.mutable_patterns() = request.patterns();
    *earlier.mutable_listing() = request.must_find();
    list_fixed(node, {}, earlier);
  }
  const Listing& files = timed.files;
  pb::ListedInput listed;
  listed.set_unmatched(files.unmatched());
  pb::FileListing& listing = *listed.mutable_listing();
  listing.set_fingerprint(files.fingerprint());
  listing.set_newest_object_ns(files.newest_object_ns());
  listing.set_node(node.self.node);
  listing.set_files(files.files());
  listing.set_changes(files.changes());
  listing.set_sketch(files.sketch().bytes());
  listing.set_names(shortened(files.describe()));
  listing.mutable_members()->Assign(files.members().begin(), files.members().end());
  listing.set_began_ns(timed.began_ns);
  listing.set_listed_ns(timed.ended_ns);
  if (request.local()) {
    add_samples(files, listed);
  } else {
    const TmpfsContents contents = read_tmpfs_contents(files);
    listing.set_tmpfs_fingerprint(contents.files.fingerprint());
    listing.set_tmpfs_checksum(contents.checksum);
  }
  if (files.files() <= request.most_sizes())
    files.for_each([&](const ListedFile& file) { listed.add_sizes(file.bytes); });
  if (const auto kept = node.kept_hashes.find(request.table(), request.base_job()))
    listing.set_kept_keys(kept->header().totals().keys());
  if (request.secret().empty()) return listed;
  Listing rest = recall(node, files, request, *listed.mutable_recalled());
  const auto held = node.input_files.of(job);
  const std::lock_guard lock(held->mutex);
  held->value.all = files;
  held->value.rest = std::move(rest);
  return listed;
}

Listing list_new_files(NodeContext& node, uint64_t job, const pb::SortSplits& command) {
  const pb::FileListing& fixed = command.listing();
  const auto held = node.input_files.of(job);
  std::unique_lock lock(held->mutex);
  // Listing again would take most of an appended night. Other nights do, to name at once all that is missing.
  const HeldInput kept = fixed.known_files() > 0 ? HeldInput{held->value.all, held->value.rest} : HeldInput();
  lock.unlock();
  Listing all = list_fixed(node, kept, command);
  if (command.secret().empty()) return all;
  const std::shared_ptr<FileHistory> history = node.file_histories.open(command.secret());
  const bool recalled_here = fixed.has_rest_fingerprint() && fixed.node() == node.self.node;
  const Listing rest = recalled_here && kept.rest && kept.rest->fingerprint() == fixed.rest_fingerprint()
                           ? *kept.rest
                           : select_files(all, fixed, false);
  // Any node may be the next to list shared files, so each notes them all.
  history->reserve(all.files());
  (recalled_here ? rest : all).for_each([&](const ListedFile& file) {
    history->note_generation(file, fixed.generation());
  });
  return rest;
}

void check_tmpfs_contents(NodeContext& node, const pb::SortSplits& command, const Task& task) {
  const pb::FileListing& fixed = command.listing();
  if (fixed.tmpfs_fingerprint() == 0) return;
  const TmpfsContents now = read_tmpfs_contents(list_fixed(node, {}, command), [&] { task.check(); });
  // This node may have copies of its own, on a disk.
  if (now.files.fingerprint() == fixed.tmpfs_fingerprint() && now.checksum != fixed.tmpfs_checksum())
    refuse_changed((now.files.files() > 1 ? "one of " : "") + shortened(now.files.describe()));
}

Shares::Shares(const pb::SortSplits& command) {
  if (command.input_kind() == pb::INPUT_LOCAL) return;
  const Ids splits = to_ids(command.splits());
  numbers.assign(splits.begin(), splits.end());
  count = std::max(1U, command.split_count());
}

// Each file needs no check after it is read: if it changes meanwhile, it has the base's digest only if the
// bytes that were read are the base's.
pb::FileDigests digest_splits(NodeContext& node, uint64_t job, const pb::SortSplits& command,
                              const Task& task) {
  const auto held = node.input_files.of(job);
  std::unique_lock lock(held->mutex);
  const Listing all = *(held->value.all = list_fixed(node, held->value, command));
  lock.unlock();
  const std::shared_ptr<FileHistory> history = node.file_histories.open(command.secret());
  const Listing files = select_files(all, command.listing(), true);
  const Shares split(command);
  DigestList digests(command.secret(), command.listing().sums());
  const ListedPieces pieces = files.pieces(split.numbers, split.count);
  while (const std::optional<ListedPiece> piece = pieces()) {
    const FileHistory::Recalled past =
        piece->is_whole() ? history->recall(piece->file) : FileHistory::Recalled();
    const bool has_text = past.text_bytes != FileHistory::kUnknown;
    const auto open = [&] {
      InputPiece opened = files.open(*piece);
      opened.file.stop_by([&] { task.check(); });
      return opened;
    };
    // The base has only the sum of all nodes' text, so each node must know its own.
    if (!has_text && command.input_kind() == pb::INPUT_LOCAL && command.listing().has_rest_fingerprint()) {
      digests.add(read_lines(node, *history, open(), command.secret(), task));
      continue;
    }
    std::optional<Hash128> digest = past.digest;
    if (!digest) digest = history->read_digest(open(), [&] { task.check(); });
    digests.add({piece->file.position, piece->file.bytes, *digest, has_text ? past.text_bytes : 0,
                 piece->is_whole()});
  }
  return digests.finish();
}

SourceDigester::SourceDigester(NodeContext& node, const pb::SortSplits& command, InputPieces& pieces,
                               LineReaderOptions& options)
    : node_(node), source_(command.source()), digests_(command.secret(), command.listing().sums()) {
  if (command.secret().empty()) return;
  options.secret = command.secret();
  options.take_digest = [this](const PieceDigest& piece) { digests_.add(piece); };
  history_ = node.file_histories.open(command.secret());
  history_->watch(pieces, options);
}

void SourceDigester::keep(uint64_t job) {
  if (!history_) return;
  const auto held = node_.input_files.of(job);
  const std::lock_guard lock(held->mutex);
  held->value.digests[source_] = digests_.finish();
}

pb::FileDigests digests_of_source(NodeContext& node, uint64_t job, uint64_t source) {
  const auto held = node.input_files.of(job);
  const std::lock_guard lock(held->mutex);
  const auto found = held->value.digests.find(source);
  if (found == held->value.digests.end())
    fail(Fault::kMissing, "the digests of that source's files are gone");
  return found->second;
}

}  // namespace prefixsort
