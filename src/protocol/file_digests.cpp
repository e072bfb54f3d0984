#include "protocol/file_digests.h"

#include <algorithm>

#include "format/fixed_record.h"

namespace prefixsort {

bool has_sum(const pb::InputFiles& list) { return std::ranges::any_of(list.files(), is_sum); }

uint64_t count_files(const pb::InputFiles& list) {
  uint64_t files = 0;
  for (const FileEntry& entry : list.files()) files += std::max<uint64_t>(1, entry.count());
  return files;
}

// A file's digest is itself a sum over blocks. It is hashed again, or two files could trade blocks unseen.
void FileSum::add(const PieceDigest& file) {
  if (file.file_bytes == 0 && file.text_bytes == 0) return;
  ++count_;
  stored_bytes_ += file.file_bytes;
  text_bytes_ += file.text_bytes;
  digest_ += hash_(bytes_of(std::array<Hash128, 2>{file.digest, file.file_bytes}));
}

void FileSum::add(const FileEntry& entry) {
  if (!is_sum(entry))
    return add(PieceDigest{0, entry.stored_bytes(), to_hash(entry.digest()), entry.text_bytes()});
  count_ += entry.count();
  stored_bytes_ += entry.stored_bytes();
  text_bytes_ += entry.text_bytes();
  digest_ += to_hash(entry.digest());
}

FileEntry FileSum::entry() const {
  FileEntry sum;
  sum.set_count(count_);
  sum.set_stored_bytes(stored_bytes_);
  sum.set_text_bytes(text_bytes_);
  sum.set_digest(to_bytes(digest_));
  return sum;
}

FileEntry sum_of(const pb::InputFiles& list) {
  FileSum sum(list.secret());
  for (const FileEntry& entry : list.files()) sum.add(entry);
  return sum.entry();
}

DigestList::DigestList(const std::string& secret, bool sums) {
  if (sums && !secret.empty()) sum_.emplace(secret);
}

void DigestList::add(const PieceDigest& piece) {
  if (piece.is_unchecked) digests_.set_unchecked_objects(digests_.unchecked_objects() + 1);
  if (sum_ && piece.is_whole) return sum_->add(piece);
  pb::FileDigests::Part& part = *digests_.add_parts();
  part.set_position(piece.position);
  part.mutable_file()->set_stored_bytes(piece.file_bytes);
  part.mutable_file()->set_digest(to_bytes(piece.digest));
  part.mutable_file()->set_text_bytes(piece.text_bytes);
}

pb::FileDigests DigestList::finish() {
  if (sum_ && is_sum(sum_->entry())) *digests_.add_parts()->mutable_file() = sum_->entry();
  return std::move(digests_);
}

void JoinedDigests::add(const pb::FileDigests& digests, uint64_t offset) {
  for (const pb::FileDigests::Part& part : digests.parts()) {
    if (is_sum(part.file())) {
      sums_.push_back(part.file());
    } else if (const auto [entry, fresh] = files_.try_emplace(offset + part.position(), part.file());
               !fresh) {
      entry->second.set_digest(to_bytes(to_hash(entry->second.digest()) + to_hash(part.file().digest())));
      entry->second.set_text_bytes(entry->second.text_bytes() + part.file().text_bytes());
    }
  }
}

void JoinedDigests::append_to(pb::InputFiles& list) const {
  for (const auto& [position, file] : files_) {
    if (!is_void(file)) *list.add_files() = file;
  }
  list.mutable_files()->Add(sums_.begin(), sums_.end());
}

bool JoinedDigests::equals(const pb::InputFiles& list) const {
  pb::InputFiles own;
  own.set_secret(list.secret());
  append_to(own);
  return sum_of(own).digest() == sum_of(list).digest();
}

}  // namespace prefixsort
