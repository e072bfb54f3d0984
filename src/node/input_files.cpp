#include "node/input_files.h"

#include <fmt/ranges.h>
#include <chrono>

#include "job/known_files.h"

namespace prefixsort {
namespace {

using Patterns = google::protobuf::RepeatedPtrField<std::string>;

// Names count as sorting bytes. The cut falls between two characters.
std::string shortened(std::string names) {
  size_t end = 300;
  if (names.size() <= end) return names;
  while (end > 0 && (static_cast<uint8_t>(names[end]) & 0xc0U) == 0x80) --end;
  return names.substr(0, end) + "...";
}

Listing list_files(NodeContext& node, const Patterns& patterns, bool local, ListingCutoff cutoff = {}) {
  constexpr std::string_view kMark = "{node}";
  std::vector<std::string> own(patterns.begin(), patterns.end());
  for (std::string& pattern : own) {
    for (size_t at = 0; local && (at = pattern.find(kMark, at)) != std::string::npos; at += node.name.size())
      pattern.replace(at, kMark.size(), node.name);
  }
  return {own, node.cluster.get()->input_roots, node.store.scratch(), cutoff};
}

// Whether a file is probably in the version before `generation`.
bool is_recalled(const ListedFile& file, const FileHistory::Recalled& past, uint64_t generation) {
  return past.generation < generation && past.stored_bytes == file.bytes && file.bytes > 0;
}

// Positions ascend.
void append_id(uint64_t position, uint64_t& end, pb::IdSet& set) {
  if (set.stretches().empty() || position > end) {
    set.add_stretches(position - end);
    set.add_stretches(0);
  }
  ++*set.mutable_stretches()->rbegin();
  end = position + 1;
}

// Adds up the files that the node recalls, and returns the others.
Listing recall(NodeContext& node, const Listing& files, const pb::ListInput& request,
               pb::ListedInput::Recalled& recalled) {
  // The catalogue holds every node's set of local files, but only one of shared files.
  const uint64_t most_set_bytes = request.local() ? kMostKnownSetBytes / 8 : kMostKnownSetBytes;
  const std::shared_ptr<FileHistory> history = node.file_histories.open(request.secret());
  FileSum sum(request.secret());
  pb::IdSet known;
  uint64_t known_end = 0;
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
    if (static_cast<uint64_t>(known.stretches_size()) <= most_set_bytes)
      append_id(file.position, known_end, known);
    return false;
  });
  *recalled.mutable_sum() = sum.entry();
  recalled.mutable_marks()->set_rest_fingerprint(rest.fingerprint());
  if (known.ByteSizeLong() <= most_set_bytes) {
    *recalled.mutable_marks()->mutable_known() = std::move(known);
  } else {
    history->sync();  // the job now depends on it
  }
  return rest;
}

// All the files that a job fixed as its input.
Listing list_fixed(NodeContext& node, const HeldInput& held, const pb::SortSplits& command) {
  const bool local = command.input_kind() == pb::INPUT_LOCAL;
  const pb::FileListing& fixed = command.listing();
  // Another node reads the files that this one sees.
  if (fixed.files() == 0) return list_files(node, {}, local);
  // Another node may see copies of the files, with other times of change. Those must precede the job.
  const auto is_as_fixed = [&](const Listing& files) {
    return files.fingerprint() == fixed.fingerprint() &&
           (files.changes() == fixed.changes() ||
            (fixed.node() != node.self.node && files.newest_change_ns() <= fixed.listed_ns()));
  };
  if (held.all && is_as_fixed(*held.all)) return *held.all;
  Listing now = list_files(node, command.patterns(), local);
  if (is_as_fixed(now)) return now;
  // Files that have arrived since are for the next job. The clock only finds them: the fingerprint decides.
  Listing then = list_files(node, command.patterns(), local, {fixed.listed_ns(), fixed.newest_object_ns()});
  if (is_as_fixed(then)) return then;
  Listing unmoved =
      list_files(node, command.patterns(), local, {fixed.listed_ns(), fixed.newest_object_ns(), true});
  if (is_as_fixed(unmoved)) return unmoved;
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

using FileTest = std::function<bool(const ListedFile&)>;

// Takes the `count` files that are oldest by this time, and that have any bytes.
FileTest oldest_files(const Listing& all, uint64_t count, uint64_t ListedFile::* time) {
  std::vector<uint64_t> times;
  all.for_each([&](const ListedFile& file) {
    if (file.bytes > 0) times.push_back(file.*time);
  });
  std::ranges::sort(times);
  const uint64_t newest = count > 0 && count <= times.size() ? times[count - 1] : 0;
  return [=](const ListedFile& file) { return file.bytes > 0 && file.*time <= newest; };
}

// For known files that are too scattered for the job to name. A node that has lost its history finds them by
// their age, and the fingerprint of the others proves either guess.
Listing select_recalled(const Listing& all, const pb::FileListing& fixed, FileHistory& history, bool known) {
  const auto select = [&](const FileTest& is_known) -> std::optional<Listing> {
    const Listing rest = all.select(std::not_fn(is_known));
    if (rest.fingerprint() != fixed.rest_fingerprint()) return std::nullopt;
    return known ? all.select(is_known) : rest;
  };
  std::optional<Listing> files = select(
      [&](const ListedFile& file) { return is_recalled(file, history.recall(file), fixed.generation()); });
  for (const auto time : {&ListedFile::changed_ns, &ListedFile::modified_ns}) {
    if (!files) files = select(oldest_files(all, fixed.known_files(), time));
  }
  if (!files) fail(Fault::kFailed, "this node does not remember which files the table has; submit again");
  return *files;
}

// The known files of a job's, or else the others.
Listing select_files(const Listing& all, const pb::FileListing& fixed, FileHistory* history, bool known) {
  if (fixed.has_rest_fingerprint() && !fixed.has_known()) return select_recalled(all, fixed, *history, known);
  const auto& stretches = fixed.known().stretches();
  if (stretches.empty() && !known) return all;
  // Gaps and stretches take turns.
  return all.select([&, passed = 0, end = uint64_t{0}](const ListedFile& file) mutable {
    while (file.position >= end && passed < stretches.size()) end += stretches[passed++];
    return (file.position < end && passed % 2 == 0) == known;
  });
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

pb::ListedInput list_input(NodeContext& node, uint64_t job, const pb::ListInput& request) {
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
  if (request.local()) {
    for (const uint64_t sample : files.samples().hashes()) listed.add_samples(sample);
  }
  if (files.files() <= request.most_sizes())
    files.for_each([&](const ListedFile& file) { listed.add_sizes(file.bytes); });
  if (const auto kept = node.kept_hashes.find(request.table(), request.base_job()))
    listing.set_kept_keys(kept->header().totals().keys());
  if (request.secret().empty()) return listed;
  listed.mutable_recalled()->mutable_marks()->set_generation(request.generation());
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
                           : select_files(all, fixed, history.get(), false);
  // Any node may be the next to list shared files, so each notes them all.
  history->reserve(all.files());
  (recalled_here ? rest : all).for_each([&](const ListedFile& file) {
    history->note_generation(file, fixed.generation());
  });
  return rest;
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
  const Listing files = select_files(all, command.listing(), history.get(), true);
  const Shares split(command);
  DigestList digests(command.secret(), command.listing().sums());
  const ListedPieces pieces = files.pieces(split.numbers, split.count);
  while (const std::optional<ListedPiece> piece = pieces()) {
    const FileHistory::Recalled past =
        piece->is_whole() ? history->recall(piece->file) : FileHistory::Recalled();
    const bool has_text = past.text_bytes != FileHistory::kUnknown;
    // The base has only the sum of all nodes' text, so each node must know its own.
    if (!has_text && command.input_kind() == pb::INPUT_LOCAL && command.listing().has_rest_fingerprint()) {
      digests.add(read_lines(node, *history, files.open(*piece), command.secret(), task));
      continue;
    }
    std::optional<Hash128> digest = past.digest;
    if (!digest) digest = history->read_digest(files.open(*piece), [&] { task.check(); });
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
