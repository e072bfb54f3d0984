#include "node/listing/object_shares.h"

#include "input/file_digest.h"

namespace prefixsort {
namespace {

// A compressed file is read at once, by the stage that has its start.
bool may_blend(const InputFile& file) {
  return file.may_change_unseen() && file.compression() == Compression::kNone;
}

}  // namespace

void note_object_shares(const Listing& files, const pb::SortSplits& command, const pb::FileDigests& read,
                        const Task& task, pb::SourceMetadata& metadata) {
  uint64_t unchecked = read.unchecked_objects();
  JoinedDigests digests;
  digests.add(read);
  const Shares split(command);
  if (std::ranges::count(split.numbers, 0U) > 0) unchecked += command.listing().unchecked_lists();
  const ListedPieces pieces = files.pieces(split.numbers, split.count);
  while (const std::optional<ListedPiece> piece = pieces()) {
    const ListedFile& file = piece->file;
    if (piece->is_whole()) continue;
    const bool is_object = is_s3_url(file.path);
    if (!is_object && (command.input_kind() != pb::INPUT_LOCAL || !may_blend(files.open_unwatched(file))))
      continue;
    pb::ObjectShare& share = (*metadata.mutable_object_shares())[file.position];
    share.set_bytes(share.bytes() + std::min(piece->end, file.bytes) - piece->begin);
    const Hash128 digest = to_hash(digests.files().at(file.position).digest());
    share.set_digest(static_cast<uint64_t>(digest));
    if (is_object ? piece->begin > 0 : piece->end < file.bytes) continue;
    const auto open = [&] {
      InputFile object = files.open(*piece).file;
      object.stop_by([&] { task.check(); });
      return object;
    };
    pb::ObjectShare::Whole& whole = *share.mutable_whole();
    whole.set_name(shortened(file.path));
    whole.set_bytes(file.bytes);
    whole.set_digest(share.digest());
    if (open().compression() != Compression::kNone) continue;  // then its first piece was all of it
    const InputFile object = open();
    whole.set_digest(static_cast<uint64_t>(FileDigester(object, command.secret()).finish()));
    if (object.is_unchecked()) ++unchecked;
  }
  metadata.set_read_ranges_once(command.reads_ranges_once() && !metadata.object_shares().empty());
  metadata.mutable_input()->set_unchecked_objects(unchecked);
}

}  // namespace prefixsort
