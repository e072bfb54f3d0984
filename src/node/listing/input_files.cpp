#include "node/listing/input_files.h"

#include "input/tmpfs_contents.h"
#include "job/planning/splits.h"
#include "node/listing/job_lists.h"
#include "node/listing/known_set.h"

namespace prefixsort {
namespace {

// All the files that a job fixed as its input.
Listing list_fixed(NodeContext& node, uint64_t job, const pb::SortSplits& command) {
  return JobLists(node, job, command.input_kind() == pb::INPUT_LOCAL)
      .get(command.listing(), command.patterns());
}

Listing without_known(NodeContext& node, uint64_t job, const pb::SortSplits& command, const Listing& all) {
  const pb::FileListing& fixed = command.listing();
  const auto held = node.input_files.of(job);
  std::unique_lock lock(held->mutex);
  const std::optional<Listing> recalled = held->value.rest;
  lock.unlock();
  const std::shared_ptr<FileHistory> history = node.file_histories.open(command.secret());
  const bool recalled_here = fixed.has_rest_fingerprint() && fixed.node() == node.self.node;
  const Listing rest = recalled_here && recalled && recalled->fingerprint() == fixed.rest_fingerprint()
                           ? *recalled
                           : select_files(all, fixed, false);
  // Any node may be the next to list shared files, so each notes them all.
  history->reserve(all.files());
  (recalled_here ? rest : all).for_each([&](const ListedFile& file) {
    history->note_generation(file, fixed.generation());
  });
  return rest;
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

Listing list_new_files(NodeContext& node, uint64_t job, const pb::SortSplits& command) {
  Listing files = list_fixed(node, job, command);
  if (!command.secret().empty()) files = without_known(node, job, command, files);
  const Shares split(command);
  // A job that release 0.7.0 began keeps the borders that its finished sorts had.
  if (!command.listing().holders().empty() && !command.listing().even_shares())
    files = files.snapped(split.count / kSharesPerNode);
  files.check_unchanged(split.numbers, split.count);
  return files;
}

void check_tmpfs_contents(NodeContext& node, uint64_t job, const pb::SortSplits& command, const Task& task) {
  const pb::FileListing& fixed = command.listing();
  if (fixed.tmpfs_checksums().empty()) return;
  const Listing files = files_on_tmpfs(list_fixed(node, job, command));
  if (files.fingerprint() != fixed.tmpfs_fingerprint()) return;  // this node has copies of its own, on a disk
  const Shares split(command);
  const ListedPieces read = list_new_files(node, job, command).pieces(split.numbers, split.count);
  const std::vector<uint64_t> checksums(fixed.tmpfs_checksums().begin(), fixed.tmpfs_checksums().end());
  if (!stripes_match(files, checksums, read, [&] { task.check(); }))
    refuse_changed((files.files() > 1 ? "one of " : "") + shortened(files.describe()));
}

Shares::Shares(const pb::SortSplits& command) : count(std::max(1U, command.split_count())) {
  for (const uint64_t split : to_ids(command.splits())) numbers.push_back(split % count);
  if (command.split_count() == 0) numbers = {0};  // a load takes all of a node's files
}

// Each file needs no check after it is read: if it changes meanwhile, it has the base's digest only if the
// bytes that were read are the base's.
pb::FileDigests digest_splits(NodeContext& node, uint64_t job, const pb::SortSplits& command,
                              const Task& task) {
  const Listing all = list_fixed(node, job, command);
  const std::shared_ptr<FileHistory> history = node.file_histories.open(command.secret());
  const Shares split(command);
  const Listing files = select_files(all, command.listing(), true).snapped(split.count);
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
