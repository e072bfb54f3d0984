#include "delta/kept_hashes.h"

#include <unistd.h>

#include <ranges>

#include "delta/bundle.h"
#include "format/fixed_record.h"
#include "protocol/rpc.h"

namespace prefixsort {
namespace {

constexpr size_t kHashesPerRecord = 4096;
constexpr size_t kHeaderRecordBytes = 1 << 20;
constexpr std::string_view kLayerMark = "PSHLAYER";
constexpr size_t kTrailerBytes = sizeof(uint64_t) + kLayerMark.size();

Hash128 hash_of(const CountedHash& key) { return key.hash; }

struct DroppedRecord {
  DroppedRecord(const KeyFile& file, uint64_t place) {
    const std::string record = file.record(Section::kOrder, place);
    ByteReader fields(record);
    bucket = Bounds::of_message(parse<pb::Bounds>(fields.sized()));
    number = fields.varint();
    read_hashes(fields, hashes);
  }

  Bounds bucket;
  uint64_t number;  // of the bucket
  std::vector<CountedHash> hashes;
};

// Writes one layer. The header has the figures of those below it.
class KeptWriter {
 public:
  KeptWriter(File out, pb::KeptHeader header, uint64_t lower_keys)
      : file_(std::move(out), {}), header_(std::move(header)), keys_(lower_keys) {
    // One read of the next night's input should meet a hundred of them.
    const uint64_t keys = header_.totals().keys();
    header_.set_sample_limit(
        std::min<uint64_t>(header_.sample_limit(),
                           UINT64_MAX / (1 + (keys / std::clamp<uint64_t>(keys / 32, 1 << 12, 1 << 18)))));
  }

  [[gnu::always_inline]] void add(CountedHash key) {
    hashes_.push_back(key);
    if (hashes_.size() == kHashesPerRecord) end_record();
  }
  void remove(std::span<const CountedHash> hashes) {
    for (const auto [hash, count] : hashes) {
      sum_ -= hash * count;
      keys_ -= count;
    }
    header_.set_removed_entries(header_.removed_entries() + hashes.size());
    for (size_t at = 0; at < hashes.size(); at += kHashesPerRecord)
      add_record(Section::kParts, hashes.subspan(at, std::min(kHashesPerRecord, hashes.size() - at)));
  }
  void end_bucket() {
    end_record();
    ++bucket_;
  }

  void finish() {
    std::ranges::sort(sample_);
    sample_.erase(std::ranges::unique(sample_).begin(), sample_.end());
    file_.add_record(Section::kParts,
                     {reinterpret_cast<const char*>(sample_.data()), sample_.size() * sizeof(uint64_t)});
    invariant(keys_ == header_.totals().keys(), "every key has a kept hash");
    header_.set_sum(to_bytes(sum_));
    const std::string header = header_.SerializeAsString();
    for (size_t at = 0; at < header.size(); at += kHeaderRecordBytes)
      file_.add_record(Section::kMetadata, std::string_view(header).substr(at, kHeaderRecordBytes));
    file_.finish();
  }

 private:
  void end_record() {
    if (hashes_.empty()) return;
    for (const auto [hash, count] : hashes_) {
      sum_ += hash * count;
      keys_ += count;
      if (static_cast<uint64_t>(hash) <= header_.sample_limit())
        sample_.push_back(static_cast<uint64_t>(hash));
    }
    header_.set_entries(header_.entries() + hashes_.size());
    add_record(Section::kOrder, hashes_);
    hashes_.clear();
  }
  void add_record(Section section, std::span<const CountedHash> hashes) {
    record_.clear();
    append_varint(record_, bucket_);
    append_hashes(hashes, record_);
    file_.add_record(section, record_);
  }

  KeyFileWriter file_;
  pb::KeptHeader header_;
  uint64_t bucket_ = 0;
  std::vector<CountedHash> hashes_;
  std::string record_;
  std::vector<uint64_t> sample_;
  uint64_t keys_;
  Hash128 sum_ = to_hash(header_.sum());
};

// What a new layer takes over, a bucket at a time: tonight's dropped hashes, and those of the layers that it
// replaces, if any. As many removed hashes as fit the memory cancel their twins. The others stay removed.
class Survivors {
 public:
  Survivors(const KeptHashes* earlier, const KeyFile* dropped, uint64_t memory_bytes)
      : dropped_(dropped), room_(memory_bytes / 2 / sizeof(CountedHash)) {
    if (earlier == nullptr) return;
    added_.emplace(*earlier, KeptHashes::Cursor::kAdded);
    removed_.emplace(*earlier, KeptHashes::Cursor::kRemoved);
  }

  void copy(uint64_t bucket, KeptWriter& out) {
    std::vector<CountedHash> gone;
    const auto take = [&](const std::vector<CountedHash>& hashes) {
      if (gone.size() + hashes.size() > room_) return out.remove(hashes);
      gone.insert(gone.end(), hashes.begin(), hashes.end());
    };
    while (removed_ && removed_->next(bucket)) take(removed_->hashes);
    for (; dropped_ != nullptr && place_ < dropped_->records(Section::kOrder); ++place_, record_.reset()) {
      if (!record_) record_.emplace(*dropped_, place_);
      if (record_->number > bucket) break;
      take(record_->hashes);
    }
    const HashList list(gone);
    while (added_ && added_->next(bucket)) {
      for (CountedHash key : added_->hashes) {
        for (CountedHash& twin : list.find(key.hash)) {
          const uint64_t count = std::min<uint64_t>(+key.count, +twin.count);
          key.count -= count;
          twin.count -= count;
        }
        if (key.count > 0) out.add(key);
      }
    }
    std::erase_if(gone, [](const CountedHash& key) { return key.count == 0; });
    out.remove(gone);
  }

 private:
  std::optional<KeptHashes::Cursor> added_;
  std::optional<KeptHashes::Cursor> removed_;
  const KeyFile* dropped_;
  uint64_t place_ = 0;
  std::optional<DroppedRecord> record_;  // at that place, once it is read
  uint64_t room_;
};

// Hashes need no order, so the runs are not merged.
class RunHasher {
 public:
  explicit RunHasher(const KeyFile& run) : keys_(BlockReader(run, {})), more_(keys_.seek(KeyBound(""))) {}

  void copy(const std::optional<std::string>& to, KeyHasher& hasher, KeptWriter& out) {
    std::optional<KeyBound> bound(to);
    std::array<uint64_t, KeyHasher::kBatchKeys> counts;
    for (bool within = more_ && !(bound && bound->is_reached_by({keys_.entry().key})); within;) {
      for (size_t at = 0; within && at < counts.size(); ++at) {
        hasher.add(keys_.entry().key);
        counts[at] = keys_.entry().count;
        more_ = keys_.next();
        within = more_ && !(bound && bound->is_reached_by(keys_.entry()));
      }
      for (size_t at = 0; const Hash128 hash : hasher.take()) out.add({hash, counts[at++]});
    }
  }

 private:
  KeyFileCursor keys_;
  bool more_;
};

void write_layer(const KeptHashes* replaced, const SourceRuns& runs, const KeyList& splitters,
                 KeyHasher hasher, KeptWriter kept, const std::function<void()>& check,
                 uint64_t memory_bytes) {
  // A sifted source ends with its dropped hashes. A run has its digest where that file has those.
  const bool has_dropped = !runs.empty() && runs.back()->run_digest() == 0;
  Survivors survivors(replaced, has_dropped ? runs.back().get() : nullptr, memory_bytes);
  std::vector<RunHasher> cursors;
  for (const auto& run : runs) cursors.emplace_back(*run);
  for (size_t bucket = 0; bucket <= splitters.size(); ++bucket, kept.end_bucket()) {
    check();
    survivors.copy(bucket, kept);
    const std::optional<std::string> to = Bounds::of_range(splitters, bucket).to;
    for (RunHasher& run : cursors) run.copy(to, hasher, kept);
  }
  kept.finish();
}

pb::KeptHeader header_of(const KeyFile& layer) {
  std::string header;
  for (uint64_t at = 0; at < layer.records(Section::kMetadata); ++at)
    header += layer.record(Section::kMetadata, at);
  return parse<pb::KeptHeader>(header);
}

}  // namespace

HashList::HashList(std::span<CountedHash> hashes) : hashes_(hashes), filter_(std::bit_ceil(hashes.size())) {
  std::ranges::sort(hashes_, {}, hash_of);
  for (const CountedHash& key : hashes_) filter_[key.hash & (filter_.size() - 1)] |= bit_of(key.hash);
}

std::span<CountedHash> HashList::search(Hash128 hash) const {
  return std::ranges::equal_range(hashes_, hash, {}, hash_of);
}

void append_hashes(std::span<const CountedHash> hashes, std::string& out) {
  append_varint(out, hashes.size());
  const size_t start = out.size();
  out.resize(start + (hashes.size() * sizeof(Hash128)));
  for (size_t at = 0; at < hashes.size(); ++at) {
    std::memcpy(&out[start + (at * sizeof(Hash128))], &hashes[at], sizeof(Hash128));
    if (hashes[at].count == 1) continue;
    append_varint(out, at);
    append_varint(out, hashes[at].count);
  }
}

void read_hashes(ByteReader fields, std::vector<CountedHash>& hashes) {
  hashes.resize(std::min<uint64_t>(fields.varint(), kHashesPerRecord));
  for (CountedHash& key : hashes) key = {take_record<Hash128>(fields), 1};
  while (!fields.done()) {
    CountedHash& key = hashes.at(fields.varint());
    key.count = fields.varint();
  }
}

KeptHashes::KeptHashes(const Path& path) : medium_(medium_of(File::open(path))) {
  const File& file = *medium_->file();
  for (uint64_t end = file.size(); layers_.empty() || end > 0;) {
    const std::string trailer = file.read_at(end - std::min(end, kTrailerBytes), kTrailerBytes);
    ByteReader fields(trailer);
    const Extent extent = trailer.ends_with(kLayerMark)
                              ? Extent{take_record<uint64_t>(fields), end - kTrailerBytes}
                              : Extent{0, end};
    if (extent.begin > extent.end || extent.end > end) fail(Fault::kCorrupt, "{} is damaged", path.string());
    end = extent.begin;
    const pb::KeptHeader header = header_of(layers_.emplace_front(medium_within(medium_, extent)));
    if ((layers_.size() > 1 && header.job() != header_.lower_job()) ||
        (end == 0) != (header.lower_job() == 0))
      fail(Fault::kCorrupt, "the layers of {} do not belong together", path.string());
    if (layers_.size() == 1) header_ = header;
    header_.set_lower_job(header.lower_job());
    header_.set_splitters(header.splitters());
  }
  splitters_ = KeyList(header_.splitters());
}

std::vector<uint64_t> KeptHashes::sample() const {
  std::vector<uint64_t> leads;
  for (const KeyFile& layer : layers_) {
    const std::string record = layer.record(Section::kParts, layer.records(Section::kParts) - 1);
    for (ByteReader fields(record); !fields.done();) {
      if (const auto lead = take_record<uint64_t>(fields); is_sampled(lead)) leads.push_back(lead);
    }
  }
  if (layers_.size() > 1) std::ranges::sort(leads);
  return leads;
}

bool KeptHashes::is_worn() const {
  constexpr size_t kMostLayers = 256;
  constexpr uint64_t kHashesForARecord = 128;  // take as long to read
  constexpr uint64_t kFewRecords = 1000;
  uint64_t records = 0;
  for (const KeyFile& layer : layers_) records += layer.records(Section::kOrder);
  return layers_.size() >= kMostLayers || 8 * header_.removed_entries() > header_.entries() ||
         records > kFewRecords + (header_.entries() / kHashesForARecord);
}

KeptHashes::Cursor::Cursor(const KeptHashes& kept, Which which)
    : kept_(kept),
      section_(which == kAdded ? Section::kOrder : Section::kParts),
      places_(kept.layers_.size()) {
  for (size_t layer = 0; layer < places_.size(); ++layer) look_at(layer);
}

void KeptHashes::Cursor::look_at(size_t layer) {
  constexpr size_t kMostHeldBytes = 4 << 10;  // for each of many layers
  const KeyFile& file = kept_.layers_[layer];
  Place& place = places_[layer];
  place.bucket = UINT64_MAX;
  if (place.record + (section_ == Section::kParts ? 1 : 0) >= file.records(section_)) return;
  std::string stored = file.record(section_, place.record);
  place.bucket = ByteReader(stored).varint();
  place.stored = layer == 0 || stored.size() <= kMostHeldBytes ? std::move(stored) : "";
}

bool KeptHashes::Cursor::next(uint64_t last_bucket) {
  constexpr uint64_t kMostCachedBytes = 64 << 20;
  const auto place = std::ranges::min_element(places_, {}, &Place::bucket);
  if (place->bucket > last_bucket) return false;
  const auto layer = static_cast<size_t>(place - places_.begin());
  const std::string stored =
      place->stored.empty() ? kept_.layers_[layer].record(section_, place->record) : std::move(place->stored);
  ByteReader fields(stored);
  bucket = fields.varint();
  read_hashes(fields, hashes);
  ++place->record;
  look_at(layer);
  // Pages that were freed a moment ago are much cheaper than fresh ones: see base/direct_io.h.
  cached_bytes_ += stored.size();
  if (cached_bytes_ > kMostCachedBytes) {
    kept_.medium_->file()->drop_cache();
    cached_bytes_ = 0;
  }
  return true;
}

void write_kept_hashes(const KeptHashes* earlier, const SourceRuns& runs, pb::KeptHeader header, File out,
                       const std::function<void()>& check, uint64_t memory_bytes) {
  header.clear_entries();
  header.clear_removed_entries();
  header.set_sum(to_bytes(Hash128{0}));
  header.set_sample_limit(UINT64_MAX);
  write_layer(earlier, runs, KeyList(header.splitters()), KeyHasher(header.secret()),
              {std::move(out), header, 0}, check, memory_bytes);
}

void append_kept_hashes(const KeptHashes& earlier, const SourceRuns& runs, pb::KeptHeader header,
                        const Path& path, const std::function<void()>& check) {
  constexpr uint64_t kCopyBytes = 256 << 10;
  header.clear_splitters();
  header.set_lower_job(earlier.header().job());
  const File layer = File::temporary(path.parent_path());
  write_layer(nullptr, runs, earlier.splitters(), KeyHasher(header.secret()),
              {{::dup(layer.descriptor()), layer.path()}, header, earlier.header().totals().keys()}, check,
              0);
  const File file = File::open_for_writing(path);
  const uint64_t offset = file.size();
  const uint64_t bytes = layer.size();
  for (uint64_t at = 0; at < bytes; at += kCopyBytes)
    file.write_at(offset + at, layer.read_at(at, std::min(kCopyBytes, bytes - at)));
  file.write_at(offset + bytes, std::string(bytes_of(offset)).append(kLayerMark));
}

void write_dropped(const Bounds& bucket, uint64_t number, std::span<const CountedHash> hashes,
                   KeyFileWriter& out) {
  const std::string bounds = bucket.to_message().SerializeAsString();
  std::string record;
  append_varint(record, bounds.size());
  append_varint(record += bounds, number);
  append_hashes(hashes, record);
  out.add_record(Section::kOrder, record);
}

void for_each_dropped(const KeyFile& dropped, const Bounds& bounds,
                      const std::function<void(const CountedHash&)>& take) {
  const auto numbers = std::views::iota(uint64_t{0}, dropped.records(Section::kOrder));
  auto number = std::ranges::partition_point(numbers, [&](uint64_t one) {
    const std::optional<std::string> to = DroppedRecord(dropped, one).bucket.to;
    return to && *to <= bounds.from;
  });
  for (; number != numbers.end(); ++number) {
    const DroppedRecord record(dropped, *number);
    if (bounds.to && record.bucket.from >= *bounds.to) return;
    std::ranges::for_each(record.hashes, take);
  }
}

}  // namespace prefixsort
