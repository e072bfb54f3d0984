#include "protocol/file_digests.h"

#include <algorithm>

#include "base/varint.h"

namespace prefixsort {
namespace {

void add_digest(Hash128 digest, FileEntry& entry) {
  entry.set_digest(to_bytes(digest + (entry.digest().empty() ? 0 : to_hash(entry.digest()))));
}

void add_sums(const FileEntry& more, FileEntry& sum) {
  sum.set_count(sum.count() + more.count());
  sum.set_stored_bytes(sum.stored_bytes() + more.stored_bytes());
  sum.set_text_bytes(sum.text_bytes() + more.text_bytes());
  add_digest(to_hash(more.digest()), sum);
}

}  // namespace

bool has_sum(const pb::InputFiles& list) { return std::ranges::any_of(list.files(), is_sum); }

uint64_t count_files(const pb::InputFiles& list) {
  uint64_t files = 0;
  for (const FileEntry& entry : list.files()) files += std::max<uint64_t>(1, entry.count());
  return files;
}

// A file's digest is itself a sum over blocks. It is hashed again, or two files could trade blocks unseen.
void add_to_sum(const FileEntry& entry, const KeyedHash& hash, FileEntry& sum) {
  if (is_sum(entry)) return add_sums(entry, sum);
  if (is_void(entry)) return;
  std::string term = "whole file" + entry.digest();
  append_varint(term, entry.stored_bytes());
  FileEntry one = entry;
  one.set_count(1);
  one.set_digest(to_bytes(hash(term)));
  add_sums(one, sum);
}

FileEntry sum_of(const pb::InputFiles& list) {
  const KeyedHash hash(list.secret());
  FileEntry sum;
  for (const FileEntry& entry : list.files()) add_to_sum(entry, hash, sum);
  return sum;
}

DigestList::DigestList(const std::string& secret, bool sums) {
  if (sums && !secret.empty()) hash_.emplace(secret);
}

void DigestList::add(const PieceDigest& piece) {
  FileEntry file;
  file.set_stored_bytes(piece.file_bytes);
  file.set_digest(to_bytes(piece.digest));
  file.set_text_bytes(piece.text_bytes);
  if (hash_ && piece.is_whole) return add_to_sum(file, *hash_, sum_);
  pb::FileDigests::Part& part = *digests_.add_parts();
  part.set_position(piece.position);
  *part.mutable_file() = std::move(file);
}

pb::FileDigests DigestList::finish() {
  if (is_sum(sum_)) *digests_.add_parts()->mutable_file() = sum_;
  return std::move(digests_);
}

void JoinedDigests::add(const pb::FileDigests& digests, uint64_t offset) {
  for (const pb::FileDigests::Part& part : digests.parts()) {
    if (is_sum(part.file())) {
      add_sums(part.file(), sum_);
    } else if (const auto [entry, fresh] = files_.try_emplace(offset + part.position(), part.file());
               !fresh) {
      add_digest(to_hash(part.file().digest()), entry->second);
      entry->second.set_text_bytes(entry->second.text_bytes() + part.file().text_bytes());
    }
  }
}

void JoinedDigests::append_to(pb::InputFiles& list) const {
  for (const auto& [position, file] : files_) {
    if (!is_void(file)) *list.add_files() = file;
  }
  if (is_sum(sum_)) *list.add_files() = sum_;
}

bool JoinedDigests::equals(const pb::InputFiles& list) const {
  const KeyedHash hash(list.secret());
  FileEntry sum = sum_;
  for (const auto& [position, file] : files_) add_to_sum(file, hash, sum);
  return sum.digest() == sum_of(list).digest();
}

}  // namespace prefixsort
