#include "node/listing/object_shares.h"

#include "input/file_digest.h"

namespace prefixsort {
namespace {

// A compressed object has been read whole already, as its first piece. One with no checksum is read twice,
// unless its ETag turns out to be its MD5 after all.
Hash128 true_digest(const InputFile& object, const std::string& secret, Hash128 first_piece) {
  const std::string head = object.read_at(0, std::min<uint64_t>(object.size(), kHeadBytes));
  if (detect_compression(head, object.path().string()) != Compression::kNone) return first_piece;
  FileDigester digester(object, secret);
  if (!object.read_checked([&](uint64_t offset, std::string_view bytes) { digester.add(offset, bytes); }))
    return digester.finish();
  return digester.finish_taken();
}

}  // namespace

void note_object_shares(const Listing& files, const pb::SortSplits& command, const pb::FileDigests& read,
                        const Task& task, pb::SourceMetadata& metadata) {
  JoinedDigests digests;
  digests.add(read);
  const Shares split(command);
  const ListedPieces pieces = files.pieces(split.numbers, split.count);
  while (const std::optional<ListedPiece> piece = pieces()) {
    const ListedFile& file = piece->file;
    if (piece->is_whole() || !is_s3_url(file.path)) continue;
    const auto [entry, is_new] = metadata.mutable_object_shares()->insert({file.position, {}});
    pb::ObjectShare& share = entry->second;
    share.set_bytes(share.bytes() + std::min(piece->end, file.bytes) - piece->begin);
    if (!is_new) continue;
    const Hash128 digest = to_hash(digests.files().at(file.position).digest());
    share.set_digest(static_cast<uint64_t>(digest));
    if (piece->begin > 0) continue;
    InputFile object = files.open(*piece).file;
    object.stop_by([&] { task.check(); });
    share.mutable_whole()->set_name(shortened(file.path));
    share.mutable_whole()->set_bytes(file.bytes);
    share.mutable_whole()->set_digest(static_cast<uint64_t>(true_digest(object, command.secret(), digest)));
  }
}

}  // namespace prefixsort
