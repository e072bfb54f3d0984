#include "delta/kept_hashes.h"

#include <ranges>

#include "format/fixed_record.h"
#include "protocol/rpc.h"

namespace prefixsort {
namespace {

constexpr size_t kHashesPerRecord = 4096;

struct DroppedRecord {
  DroppedRecord(const KeyFile& file, uint64_t number) {
    const std::string record = file.record(Section::kOrder, number);
    ByteReader fields(record);
    bucket = Bounds::of_message(parse<pb::Bounds>(fields.sized()));
    kept_record = fields.varint();
    read_hashes(fields, hashes);
  }

  Bounds bucket;
  uint64_t kept_record;
  std::vector<CountedHash> hashes;
};

class KeptWriter {
 public:
  KeptWriter(File out, pb::KeptHeader header) : file_(std::move(out), {}), header_(std::move(header)) {
    // One read of the next night's input should meet a hundred of them.
    const uint64_t keys = header_.totals().keys();
    header_.set_sample_limit(UINT64_MAX / (1 + (keys / std::clamp<uint64_t>(keys / 32, 1 << 12, 1 << 18))));
  }

  [[gnu::always_inline]] void add(CountedHash key) {
    hashes_.push_back(key);
    if (hashes_.size() == kHashesPerRecord) end_record();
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
    header_.set_entries(entries_);
    header_.set_sum(to_bytes(sum_));
    file_.add_record(Section::kMetadata, header_.SerializeAsString());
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
    entries_ += hashes_.size();
    record_.clear();
    append_varint(record_, bucket_);
    append_hashes(hashes_, record_);
    file_.add_record(Section::kOrder, record_);
    hashes_.clear();
  }

  KeyFileWriter file_;
  pb::KeptHeader header_;
  uint64_t bucket_ = 0;
  std::vector<CountedHash> hashes_;
  std::string record_;
  std::vector<uint64_t> sample_;
  uint64_t keys_ = 0;
  uint64_t entries_ = 0;
  Hash128 sum_ = 0;
};

// The earlier hashes that were not dropped, a bucket at a time.
class Survivors {
 public:
  Survivors(const KeptHashes* earlier, const KeyFile* dropped) : earlier_(earlier), dropped_(dropped) {}

  void copy(uint64_t bucket, KeptWriter& out) {
    for (; earlier_ != nullptr && record_ < earlier_->records(); ++record_, hashes_.clear()) {
      if (hashes_.empty()) bucket_ = earlier_->read(record_, hashes_);
      if (bucket_ > bucket) return;
      // Both lists have the same order.
      const std::vector<CountedHash> gone = take_dropped();
      auto next = gone.begin();
      for (CountedHash key : hashes_) {
        if (next != gone.end() && next->hash == key.hash && next->count <= key.count)
          key.count -= next++->count;
        if (key.count > 0) out.add(key);
      }
    }
  }

 private:
  std::vector<CountedHash> take_dropped() {
    if (dropped_ == nullptr || dropped_record_ == dropped_->records(Section::kOrder)) return {};
    DroppedRecord record(*dropped_, dropped_record_);
    if (record.kept_record != record_) return {};
    ++dropped_record_;
    return std::move(record.hashes);
  }

  const KeptHashes* earlier_;
  const KeyFile* dropped_;
  uint64_t record_ = 0;
  uint64_t dropped_record_ = 0;
  uint64_t bucket_ = 0;
  std::vector<CountedHash> hashes_;  // of `record_`, once it is read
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

}  // namespace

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

KeptHashes::KeptHashes(const Path& path)
    : cached_(File::open(path)),
      file_(File::open(path)),
      header_(parse<pb::KeptHeader>(file_.record(Section::kMetadata, 0))),
      splitters_(header_.splitters()) {}

std::vector<uint64_t> KeptHashes::sample() const {
  const std::string record = file_.record(Section::kParts, 0);
  std::vector<uint64_t> leads(record.size() / sizeof(uint64_t));
  record.copy(reinterpret_cast<char*>(leads.data()), leads.size() * sizeof(uint64_t));
  return leads;
}

uint64_t KeptHashes::read(uint64_t record, std::vector<CountedHash>& hashes) const {
  // Pages that were freed a moment ago are much cheaper than fresh ones: see base/direct_io.h.
  if (record % 1024 == 1023) cached_.drop_cache();
  const std::string stored = file_.record(Section::kOrder, record);
  ByteReader fields(stored);
  const uint64_t bucket = fields.varint();
  read_hashes(fields, hashes);
  return bucket;
}

void write_kept_hashes(const KeptHashes* earlier, const SourceRuns& runs, pb::KeptHeader header, File out,
                       const std::function<void()>& check) {
  const KeyList splitters(header.splitters());
  KeyHasher hasher(header.secret());
  KeptWriter kept(std::move(out), std::move(header));
  // A sifted source ends with its dropped hashes. A run has its digest where that file has those.
  const bool has_dropped = !runs.empty() && runs.back()->run_digest() == 0;
  Survivors survivors(earlier, has_dropped ? runs.back().get() : nullptr);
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

void write_dropped(const Bounds& bucket, uint64_t kept_record, std::span<const CountedHash> hashes,
                   KeyFileWriter& out) {
  const std::string bounds = bucket.to_message().SerializeAsString();
  std::string record;
  append_varint(record, bounds.size());
  append_varint(record += bounds, kept_record);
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
