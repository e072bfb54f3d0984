#include "exchange/origin/packed_run.h"

#include "format/block_builder.h"
#include "format/key_model_codes.h"

namespace prefixsort {

bool SliceTable::defer(size_t range, const std::function<void()>& resume) {
  const std::scoped_lock lock(mutex_);
  if (range >= reached_) deferred_.emplace(range, resume);
  return range >= reached_;
}

bool SliceTable::is_closed() const {
  const std::scoped_lock lock(mutex_);
  return reached_ > kWholeRun;
}

std::optional<StoredSlice> SliceTable::find(const Plan& plan, size_t range) const {
  const std::scoped_lock lock(mutex_);
  if (range >= slices_.size() || plan.id != plan_id_) return std::nullopt;
  return StoredSlice{file_, plan.packing.model, range > 0 ? plan.splitters.key(range - 1) : "",
                     slices_[range]};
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

struct RunPacker::Block {
  PackedBlock packed;
  size_t range = 0;
  uint64_t front_coded_bytes = 0;
  uint64_t prefix_credit = 0;
  SliceEarnings earnings;
  bool has_twins = false;
};

// Cuts one bucket into blocks. It holds them back until its turn has come.
class RunPacker::BucketPacker {
 public:
  BucketPacker(RunPacker& run, SortedBucket& bucket)
      : run_(run),
        bucket_(bucket),
        builder_(run.model_, BlockScale::kLarge,
                 run.is_wire_form_ ? Codec::kSmall : run.options_.plain_codec),
        ordinal_(bucket.first_ordinal) {}

  [[gnu::always_inline]] static void pack(BucketPacker& self) {
    SortedKeyCursor& keys = self.bucket_.keys;
    const bool has_tails = self.run_.model_->codes().tails.has_value();
    const size_t most_entries = self.run_.options_.tiny ? 3 : SIZE_MAX;
    invariant(keys.next(), "a bucket has a key");
    Entry entry = keys.entry();
    // The key before may be packed by another thread, so only limits of the first LCP are known.
    size_t most_lcp = common_prefix(entry.key, self.bucket_.lower_bound);
    entry.lcp = static_cast<uint32_t>(std::min(self.bucket_.shared_bytes, most_lcp));
    size_t slice_lcp = 0;
    self.enter_range(entry.key);
    for (bool more = true; more;) {
      Block& block = self.block_;
      if (self.builder_.empty())
        block.packed.separator = entry.key.substr(0, self.ordinal_ > 0 ? most_lcp + 1 : 0);
      entry.count *= self.bucket_.copies;
      self.builder_.add<Padded>(entry);
      more = keys.next();
      const Entry& next = keys.entry();
      const bool ends_slice = !more || (self.upper_bound_ && self.upper_bound_->is_reached_by(next));
      const size_t next_lcp = ends_slice ? 0 : next.lcp;
      const size_t size = entry.key.size();
      const size_t proven = distinguishing_prefix(size, entry.count, std::max(slice_lcp, next_lcp));
      block.packed.keys += entry.count;
      block.packed.text_bytes += (size + 1) * entry.count;
      block.packed.longest_key_bytes = std::max(block.packed.longest_key_bytes, size);
      block.front_coded_bytes += size - entry.lcp + 2;
      block.prefix_credit += prefix_credit_of(entry, proven);
      const std::optional<size_t> head_bytes = has_tails ? TailCode::split(Padded(entry.key)) : std::nullopt;
      block.earnings.add(entry.count, proven, head_bytes);
      block.has_twins |= head_bytes && most_lcp >= *head_bytes;
      if (ends_slice || self.builder_.ends_before(next) || self.builder_.entries() == most_entries)
          [[unlikely]] {
        self.end_block();
        if (ends_slice && more) self.enter_range(next.key);
      }
      entry = next;
      most_lcp = next.lcp;
      slice_lcp = next_lcp;
    }
  }

  void write_held() {
    for (const Block& block : std::exchange(held_, {})) run_.write(block);
  }

 private:
  void enter_range(std::string_view key) {
    if (!run_.is_wire_form_) return;
    const KeyList& splitters = run_.options_.plan->splitters;
    range_ = splitters.count_while([&](std::string_view splitter) { return splitter <= key; });
    upper_bound_.reset();
    if (range_ < splitters.size()) upper_bound_.emplace(splitters.key(range_)).is_reached_by({key});
  }

  void end_block() {
    builder_.finish(block_.packed.stored, ordinal_);
    ordinal_ += block_.packed.keys;
    block_.range = range_;
    held_.push_back(std::exchange(block_, {}));
    if (run_.turn_ == bucket_.number) write_held();
  }

  RunPacker& run_;
  SortedBucket& bucket_;
  BlockBuilder builder_;
  uint64_t ordinal_;
  size_t range_ = 0;
  std::optional<KeyBound> upper_bound_;
  Block block_;
  std::vector<Block> held_;
};

RunPacker::RunPacker(const Path& path, Options options, SliceTable& table)
    : options_(std::move(options)),
      is_wire_form_(options_.plan != nullptr && options_.plan->packing.sends_blocks()),
      model_(is_wire_form_ ? options_.plan->packing.model : KeyModel::none()),
      table_(table),
      file_(File::create(path), {.start_sync = true, .tiny = options_.tiny}, model_) {
  if (!is_wire_form_) return;
  auto file = std::make_shared<const File>(File::open(path));
  const std::scoped_lock lock(table.mutex_);
  table.file_ = std::move(file);
  table.plan_id_ = options_.plan->id;
}

void RunPacker::add(SortedBucket& bucket) {
  BucketPacker packer(*this, bucket);
  run_fastest<BucketPacker::pack>(packer);
  std::unique_lock lock(mutex_);
  turn_passed_.wait(lock, [&] { return turn_ == bucket.number || is_given_up_; });
  if (is_given_up_) fail(Fault::kCancelled, "the sort has failed on another thread");
  packer.write_held();
  ++turn_;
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
  prefix_credit_ += block.prefix_credit;
  front_coded_bytes_ += block.front_coded_bytes;
  if (options_.note_block) options_.note_block(block.packed.separator, block.front_coded_bytes);
  if (!is_wire_form_) return;

  unpublished_.resize(block.range + 1 - published_);
  SliceNotes& slice = unpublished_.back();
  std::vector<SliceNotes::Extent>& extents = slice.extents;
  if (extents.empty() || extents.back().offset + extents.back().bytes != offset ||
      extents.back().bytes >= options_.read_bytes)
    extents.push_back({offset});
  extents.back().bytes += stored.size();
  extents.back().checksum = checksum(stored, extents.back().checksum);
  slice.earnings += block.earnings;
  slice.has_twins |= block.has_twins;
  slice.has_block_without_tails |= !model_->codes().tails || tails_of_block(stored).empty();
  publish();
}

// A slice can be served once a later one has begun, and the file has its last byte.
void RunPacker::publish() {
  const size_t before = published_;
  for (; unpublished_.size() > 1; unpublished_.pop_front(), ++published_) {
    const std::vector<SliceNotes::Extent>& extents = unpublished_.front().extents;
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
