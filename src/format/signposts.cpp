// A record of signposts:
//
//   0:1 | bypasses the cache:1 | for each signpost: its block, less the one before | sized text
//
// No other record of its list starts with 0.

#include "format/signposts.h"

#include <algorithm>
#include <utility>

#include "base/varint.h"

namespace prefixsort {
namespace {

constexpr size_t kMostTextBytes = 255;

}  // namespace

std::optional<Signposts> Signposts::of_record(std::string_view record) {
  if (record.size() < 2 || record[0] != 0) return std::nullopt;
  Signposts all(record.size());
  all.bypasses_cache = record[1] != 0;
  all.texts_.reserve(record.size());
  uint64_t block = 0;
  for (ByteReader reader(record.substr(2)); !reader.done();) {
    block += reader.varint();
    all.append(block, reader.sized().substr(0, kMostTextBytes));
  }
  all.posts_.shrink_to_fit();
  return all;
}

void Signposts::append(uint64_t block, std::string_view text) {
  posts_.push_back({static_cast<uint32_t>(block), static_cast<uint32_t>(texts_.size()),
                    static_cast<uint32_t>(text.size())});
  texts_ += text;
}

void Signposts::add(uint64_t block, const Entry& first) {
  const std::string_view text = first.key.substr(0, first.lcp + 1);
  if (block % stride_ != 0 || text.size() > kMostTextBytes || block > UINT32_MAX) return;
  append(block, text);
  if (texts_.size() + (posts_.size() * sizeof(Post)) <= most_bytes_) return;
  Signposts fewer(most_bytes_);
  fewer.stride_ = std::min<uint64_t>(2 * stride_, UINT32_MAX);
  for (const Post& post : posts_) {
    if (post.block % fewer.stride_ == 0) fewer.append(post.block, text_of(post));
  }
  *this = std::move(fewer);
}

std::string Signposts::record() const {
  std::string record = {0, bypasses_cache ? '\1' : '\0'};
  uint32_t before = 0;
  for (const Post& post : posts_) {
    append_varint(record, post.block - std::exchange(before, post.block));
    append_varint(record, post.size);
    record += text_of(post);
  }
  return record;
}

BlockSpan Signposts::around(std::string_view key) const {
  const auto above =
      std::ranges::upper_bound(posts_, key, {}, [&](const Post& post) { return text_of(post); });
  return {above == posts_.begin() ? 0 : above[-1].block, above == posts_.end() ? UINT64_MAX : above->block};
}

}  // namespace prefixsort
