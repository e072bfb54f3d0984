#include "format/block_index.h"

#include <list>
#include <mutex>
#include <ranges>
#include <unordered_map>

#include "format/block.h"
#include "format/record_file.h"

namespace prefixsort {

using namespace key_file_layout;

namespace {

// Marks a block's offset, which in a damaged index could be a page's too.
constexpr uint64_t kOfBlock = uint64_t{1} << 63;

// Index pages and hot blocks, by their offsets. Drops the least recently used first.
class PageCache {
 public:
  using Name = std::pair<const BlockIndex*, uint64_t>;
  using Page = std::shared_ptr<void>;

  static PageCache& shared() {
    static auto* const cache = new PageCache;  // threads may outlive the statics
    return *cache;
  }

  Page find(Name name, bool is_exclusive) {
    const std::lock_guard lock(mutex_);
    const Places& places = places_[name.first];
    const auto found = places.find(name.second);
    if (found == places.end()) return nullptr;
    pages_.splice(pages_.begin(), pages_, found->second);
    return is_exclusive ? std::move(found->second->page) : found->second->page;
  }

  void add(Name name, const Page& page, size_t bytes) {
    constexpr size_t kOverheadBytes = 256;
    const std::lock_guard lock(mutex_);
    const auto [place, is_new] = places_[name.first].try_emplace(name.second);
    if (is_new) {
      place->second = pages_.insert(pages_.begin(), {name, bytes + kOverheadBytes});
      bytes_ += place->second->bytes;
    }
    place->second->page = page;
    for (; bytes_ > most_index_cache_bytes; pages_.pop_back()) {
      bytes_ -= pages_.back().bytes;
      places_[pages_.back().name.first].erase(pages_.back().name.second);
    }
  }

  void forget(const BlockIndex* index) {
    const std::lock_guard lock(mutex_);
    const auto places = places_.extract(index);
    if (!places) return;
    for (const auto& [offset, place] : places.mapped()) {
      bytes_ -= place->bytes;
      pages_.erase(place);
    }
  }

 private:
  struct Cached {
    Name name;
    size_t bytes;
    Page page;
  };
  using Pages = std::list<Cached>;
  using Places = std::unordered_map<uint64_t, Pages::iterator>;

  std::mutex mutex_;
  Pages pages_;
  std::unordered_map<const BlockIndex*, Places> places_;
  size_t bytes_ = 0;
};

}  // namespace

uint64_t BlockIndex::digest_with(std::string_view block, uint64_t digest) {
  return checksum(block.substr(0, sizeof(uint64_t)), digest);  // which has the block's own checksum
}

BlockIndex::BlockIndex(const RecordFile& file) : file_(file) {
  std::string coded;
  for (uint64_t number = kModelRecord + 1; number < file.footer().slots[kBlockList]; ++number)
    coded += file.record(kBlockList, number);
  ByteReader fields(coded);
  head_ = take_record<Head>(fields);
  top_ = IndexPage(std::move(coded.erase(0, sizeof head_)), {});
  if (!top_.ends_at(file.footer().keys, head_.text_bytes)) file.fail_damaged("its index does not add up");
}

BlockIndex::~BlockIndex() { PageCache::shared().forget(this); }

std::string BlockIndex::read_coded(const IndexEntry& entry) const {
  std::string stored = file_.read(entry.offset, std::min(entry.bytes, kMaxRecordBytes));
  ByteReader fields(stored);
  const auto sum = take_record<uint64_t>(fields);
  if (sum != checksum(fields.rest(), entry.offset)) file_.fail_damaged("its index fails its checksum");
  stored.erase(0, sizeof sum);
  return stored;
}

std::shared_ptr<const IndexPage> BlockIndex::read_page(const IndexEntry& entry) const {
  auto page = std::make_shared<const IndexPage>(read_coded(entry), entry.start());
  if (!page->ends_at(entry.ordinal + entry.keys, entry.position + entry.text_bytes))
    file_.fail_damaged("its index does not add up");
  return page;
}

std::shared_ptr<const IndexPage> BlockIndex::cached_page(const IndexEntry& entry) const {
  if (auto page = PageCache::shared().find({this, entry.offset & ~kOfBlock}, false))
    return static_pointer_cast<IndexPage>(std::move(page));
  auto page = read_page(entry);
  PageCache::shared().add({this, entry.offset}, const_pointer_cast<IndexPage>(page), page->memory_bytes());
  return page;
}

std::shared_ptr<BlockIterator> BlockIndex::take_hot_block(const IndexEntry& block) const {
  return static_pointer_cast<BlockIterator>(PageCache::shared().find({this, block.offset | kOfBlock}, true));
}

void BlockIndex::keep_hot_block(const IndexEntry& block, const std::shared_ptr<BlockIterator>& keys) const {
  constexpr size_t kFixedBytes = 4 << 10;
  constexpr size_t kRowBytes = 64;
  const size_t bytes = kFixedBytes + (2 * block.bytes) + block.text_bytes + (kRowBytes * block.keys) +
                       (4 * head_.longest_key_bytes);
  if (bytes < most_index_cache_bytes / 16)
    PageCache::shared().add({this, block.offset | kOfBlock}, keys, bytes);
}

uint64_t BlockIndex::check() const {
  uint64_t bytes = 0;
  uint64_t digest = 0;
  // A check needs no separators, and long ones would take most of its memory.
  StoredBlockCursor blocks(*this);
  IndexEntry& page = blocks.top_;
  for (size_t top_bytes = 0; skim_entry(top_.coded(), page, top_bytes); bytes += page.bytes) {
    const std::string coded = read_coded(page);
    IndexEntry& block = blocks.block_ = page.start();
    for (size_t separator_bytes = top_bytes; skim_entry(coded, block, separator_bytes);) {
      digest = digest_with(blocks.read(), digest);
      blocks.scanned_bytes_ = bytes += block.bytes;
    }
    if (block.ordinal + block.keys != page.ordinal + page.keys ||
        block.position + block.text_bytes != page.position + page.text_bytes)
      file_.fail_damaged("its index does not add up");
  }
  if (digest != head_.digest) file_.fail_damaged("it holds a block of another file");
  return bytes;
}

bool StoredBlockCursor::next() {
  scanned_bytes_ += block_.bytes;
  while (!page_ || !page_->advance(block_)) {
    IndexEntry later = top_;
    if (!index_->top().advance(later)) return false;
    page_ = index_->read_page(later);  // a scan must not push the pages of look-ups out of the cache
    top_ = std::move(later);
    page_offset_ = top_.offset;
    block_ = top_.start();
  }
  return true;
}

void StoredBlockCursor::open_page() {
  block_.keys = 0;  // so that no seek trusts it if the page cannot be read
  if (!page_ || page_offset_ != top_.offset) page_ = index_->cached_page(top_);
  page_offset_ = top_.offset;
  scanned_bytes_ = 0;
}

bool StoredBlockCursor::seek_key(std::string_view key) {
  constexpr size_t kNearBlocks = 16;
  constexpr uint64_t kNearBytes = 4 << 10;  // which cost less to read than a call does
  if (index_->head().blocks == 0) return false;
  if (const uint64_t offset = block_.offset; block_.keys > 0 && page_->walk_to(key, block_, kNearBlocks)) {
    const uint64_t step = block_.offset - offset;
    const uint64_t doubled_bytes = std::clamp<uint64_t>(2 * scanned_bytes_, 16, kMostAheadBytes);
    if (step > 0) scanned_bytes_ = step <= kNearBytes ? doubled_bytes : scanned_bytes_ / 4;
    return true;
  }
  index_->top().find(key, top_);
  open_page();
  page_->find(key, block_);
  if (block_.separator <= key) [[likely]]
    return true;
  // The top level has only a start of this page's separator, and the key lies in an earlier page.
  const auto ordinals = std::views::iota(uint64_t{1}, std::max<uint64_t>(top_.ordinal, 1));
  const auto above = std::ranges::partition_point(
      ordinals, [&](uint64_t ordinal) { return seek_ordinal(ordinal) && block_.separator <= key; });
  return seek_ordinal(static_cast<uint64_t>(above - ordinals.begin()));
}

bool StoredBlockCursor::seek_ordinal(uint64_t ordinal) {
  if (ordinal >= index_->file().footer().keys) return false;
  if (ordinal < block_.ordinal || ordinal >= block_.ordinal + block_.keys) {
    index_->top().find_ordinal(ordinal, top_);
    open_page();
    page_->find_ordinal(ordinal, block_);
  }
  return true;
}

std::string_view StoredBlockCursor::read() {
  const RecordFile& file = index_->file();
  const uint64_t end = block_.offset + block_.bytes;
  if (block_.bytes > kMaxRecordBytes || block_.offset > top_.offset || end > top_.offset)
    file.fail_damaged("its index does not parse");
  if (block_.offset < buffer_offset_ || end > buffer_end_) {
    // A page lies after its blocks.
    const size_t bytes = block_.bytes + std::min({2 * scanned_bytes_, kMostAheadBytes, top_.offset - end});
    if (buffer_.size() < bytes) {
      std::string().swap(buffer_);
      buffer_.resize(bytes + 4096);
    }
    buffer_end_ = 0;
    file.medium().read_at(block_.offset, buffer_.data(), bytes);
    buffer_offset_ = block_.offset;
    buffer_end_ = block_.offset + bytes;
  }
  const std::string_view stored(buffer_.data() + (block_.offset - buffer_offset_), block_.bytes);
  try {
    if (verify_block(stored, block_.ordinal) != stored.size()) fail(Fault::kCorrupt, "it has the wrong size");
  } catch (const Error& error) {
    file.fail_damaged(fmt::format("the block at {}: {}", block_.offset, error.what()));
  }
  return stored;
}

}  // namespace prefixsort
