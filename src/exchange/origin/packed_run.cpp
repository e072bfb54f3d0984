#include "exchange/origin/packed_run.h"

#include "format/block_builder.h"
#include "format/key_model_codes.h"

namespace prefixsort {

bool SliceTable::defer(size_t range, const std::function<void()>& resume) {
  const std::scoped_lock lock(mutex_);
  furthest_asked_ = std::max(furthest_asked_, range);
  if (range >= reached_) deferred_.emplace(range, resume);
  return range >= reached_;
}

size_t SliceTable::lead() const {
  const std::scoped_lock lock(mutex_);
  return reached_ - std::min(reached_, furthest_asked_);
}

bool SliceTable::is_closed() const {
  const std::scoped_lock lock(mutex_);
  return reached_ > kWholeRun;
}

std::optional<SlicePlace> SliceTable::find(const Plan& plan, size_t range) const {
  const std::scoped_lock lock(mutex_);
  if (range >= slices_.size() || plan.id != plan_id_) return std::nullopt;
  return slices_[range];
}

void SliceTable::reach(size_t ranges) {
  std::unique_lock lock(mutex_);
  reached_ = std::max(reached_, ranges);
  for (; !deferred_.empty() && deferred_.begin()->first < reached_; lock.lock()) {
    const auto call = deferred_.extract(deferred_.begin());
    lock.unlock();
    call.mapped()();
  }
}

// Of one block's keys.
struct RunPacker::Sums {
  uint64_t keys = 0;
  uint64_t text_bytes = 0;
  size_t longest_key_bytes = 0;
  uint64_t front_coded_bytes = 0;
  uint64_t prefix_credit = 0;
  SliceNotes notes;
};

struct RunPacker::Block {
  PackedBlock packed;
  size_t range = 0;
  Sums sums;
};

// Cuts one bucket into blocks. It holds them back until its turn has come.
class RunPacker::BucketPacker {
 public:
  BucketPacker(RunPacker& run, SortedBucket& bucket)
      : run_(run),
        bucket_(bucket),
        builder_(run.model_, BlockScale::kLarge, run.general_codec()),
        ordinal_(bucket.first_ordinal) {}

  template <bool kHasTails>
  [[gnu::always_inline]] static void pack(BucketPacker& self) {
    const char* const text = self.bucket_.text;
    const KeyRef* key = self.bucket_.keys.data();
    const KeyRef* const end = key + self.bucket_.keys.size();
    const auto view = [text](const KeyRef* at) { return std::string_view(text + at->offset, at->length); };
    const uint64_t copies = self.bucket_.copies;
    const size_t most_entries = self.run_.options_.tiny ? 3 : SIZE_MAX;
    // The key before may be packed by another thread, so only limits of the first LCP are known.
    size_t most_lcp = common_prefix(view(key), self.bucket_.lower_bound);
    size_t lcp = std::min(self.bucket_.shared_bytes, most_lcp);
    size_t slice_lcp = 0;
    for (bool ends_slice = true; key != end;) {
      if (ends_slice) self.enter_range(view(key));
      Block block{{.separator = std::string(view(key).substr(0, self.ordinal_ > 0 ? most_lcp + 1 : 0))},
                  self.range_};
      lcp = first_lcp(Padded(view(key)), lcp, *self.run_.model_);
      Sums sums;
      do {
        constexpr ptrdiff_t kAheadKeys = kHasTails ? 8 : 24;
        const KeyRef& ahead = key[std::min(kAheadKeys, end - key - 1)];
        for (size_t at = 0; at < (kHasTails ? 448 : 192); at += 64)
          __builtin_prefetch(text + ahead.offset + (kHasTails ? 0 : ahead.word) + at);
        const KeyRef* const first = key++;
        while (key != end && key->word == key->length) ++key;
        const Entry entry{view(first), static_cast<uint32_t>(lcp), copies * (key - first)};
        self.builder_.add<Padded>(entry);
        lcp = key == end ? 0 : key->word;
        ends_slice =
            key == end ||
            (self.upper_bound_ && self.upper_bound_->is_reached_by({view(key), static_cast<uint32_t>(lcp)}));
        const size_t next_lcp = ends_slice ? 0 : lcp;
        const size_t size = entry.key.size();
        const size_t proven = std::min(size, entry.count > 1 ? size : 1 + std::max(slice_lcp, next_lcp));
        slice_lcp = next_lcp;
        sums.keys += entry.count;
        sums.text_bytes += (size + 1) * entry.count;
        sums.longest_key_bytes = std::max(sums.longest_key_bytes, size);
        sums.front_coded_bytes += size - entry.lcp + 2;
        sums.prefix_credit += prefix_credit_of(entry, proven);
        const std::optional<size_t> head_bytes =
            kHasTails ? TailCode::split(Padded(entry.key)) : std::nullopt;
        sums.notes.earnings.add(entry.count, proven, head_bytes);
        sums.notes.has_twins |= head_bytes && most_lcp >= *head_bytes;
        most_lcp = lcp;
      } while (!ends_slice && !self.builder_.ends_before({view(key), static_cast<uint32_t>(lcp)}) &&
               self.builder_.entries() < most_entries);
      block.sums = sums;
      self.end_block(std::move(block));
    }
  }

  std::vector<Block> take_held() { return std::exchange(held_, {}); }

 private:
  void enter_range(std::string_view key) {
    if (!run_.is_wire_form_) return;
    const KeyList& splitters = run_.options_.plan->splitters;
    range_ = splitters.count_while([&](std::string_view splitter) { return splitter <= key; });
    upper_bound_.reset();
    if (range_ < splitters.size()) upper_bound_.emplace(splitters.key(range_)).is_reached_by({key});
  }

  void end_block(Block block) {
    builder_.finish(block.packed.stored, std::exchange(ordinal_, ordinal_ + block.sums.keys));
    block.packed.keys = block.sums.keys;
    block.packed.text_bytes = block.sums.text_bytes;
    block.packed.longest_key_bytes = block.sums.longest_key_bytes;
    held_.push_back(std::move(block));
    if (run_.turn_ != bucket_.number) return;
    for (const Block& held : take_held()) run_.write(held);
  }

  RunPacker& run_;
  SortedBucket& bucket_;
  BlockBuilder builder_;
  uint64_t ordinal_;
  size_t range_ = 0;
  std::optional<KeyBound> upper_bound_;
  std::vector<Block> held_;
};

RunPacker::RunPacker(const Path& path, Options options, SliceTable& table)
    : options_(std::move(options)),
      is_wire_form_(options_.plan != nullptr && options_.plan->packing.sends_blocks()),
      model_(is_wire_form_ ? options_.plan->packing.model : KeyModel::none()),
      table_(table),
      file_(File::create(path), {.start_sync = true, .tiny = options_.tiny}, model_),
      readable_(std::make_shared<const File>(File::open(path))) {
  if (!is_wire_form_) return;
  const std::scoped_lock lock(table.mutex_);
  table.plan_id_ = options_.plan->id;
}

Codec RunPacker::general_codec() const {
  if (!is_wire_form_) return options_.plain_codec;
  return options_.plan->packing.fast_network ? Codec::kLight : Codec::kSmall;
}

RunPacker::~RunPacker() = default;

void RunPacker::add(SortedBucket& bucket) {
  BucketPacker packer(*this, bucket);
  model_->codes().tails ? run_fastest<BucketPacker::pack<true>>(packer)
                        : run_fastest<BucketPacker::pack<false>>(packer);
  std::unique_lock lock(mutex_);
  turn_passed_.wait(lock, [&] {
    return turn_ == bucket.number || parked_bytes_ < 2 * options_.read_bytes || is_given_up_;
  });
  if (is_given_up_) fail(Fault::kCancelled, "the sort has failed on another thread");
  for (const Block& block : parked_[bucket.number] = packer.take_held())
    parked_bytes_ += block.packed.stored.size();
  if (turn_ != bucket.number) return;
  for (; const auto next = parked_.extract(turn_.load()); ++turn_) {
    lock.unlock();
    for (const Block& block : next.mapped()) write(block);
    lock.lock();
    for (const Block& block : next.mapped()) parked_bytes_ -= block.packed.stored.size();
  }
  turn_passed_.notify_all();
}

void RunPacker::give_up() {
  const std::scoped_lock lock(mutex_);
  is_given_up_ = true;
  turn_passed_.notify_all();
}

void RunPacker::write(const Block& block) {
  const std::string_view stored = block.packed.stored;
  const uint64_t offset = file_.add_block(block.packed);
  prefix_credit_ += block.sums.prefix_credit;
  front_coded_bytes_ += block.sums.front_coded_bytes;
  if (options_.note_block) options_.note_block(block.packed.separator, block.sums.front_coded_bytes);
  if (!is_wire_form_) return;

  unpublished_.resize(block.range + 1 - published_);
  SlicePlace& slice = unpublished_.back();
  slice.file = readable_;
  std::vector<SlicePlace::Extent>& extents = slice.extents;
  if (extents.empty() || extents.back().offset + extents.back().bytes != offset ||
      extents.back().bytes >= options_.read_bytes)
    extents.push_back({offset});
  extents.back().bytes += stored.size();
  extents.back().checksum = checksum(stored, extents.back().checksum);
  slice.notes += block.sums.notes;
  slice.notes.has_block_without_tails |= !model_->codes().tails || tails_of_block(stored).empty();
  publish();
}

// A slice can be served once a later one has begun, and the file has its last byte.
void RunPacker::publish() {
  const size_t before = published_;
  for (; unpublished_.size() > 1; unpublished_.pop_front(), ++published_) {
    const std::vector<SlicePlace::Extent>& extents = unpublished_.front().extents;
    if (!extents.empty() && extents.back().offset + extents.back().bytes > file_.written_bytes()) break;
    const std::scoped_lock lock(table_.mutex_);
    table_.slices_.push_back(std::move(unpublished_.front()));
  }
  if (published_ > before) table_.reach(published_);
}

void RunPacker::finish() {
  file_.finish();
  if (!is_wire_form_) return;
  unpublished_.resize(options_.plan->splitters.size() + 2 - published_);
  publish();
}

}  // namespace prefixsort
