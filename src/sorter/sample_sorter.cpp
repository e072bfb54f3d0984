#include "sorter/sample_sorter.h"

#include <boost/unordered/unordered_flat_map.hpp>
#include <cmath>

#include "sorter/crew.h"
#include "sorter/sort_chunks.h"
#include "strings/lcp.h"

namespace prefixsort {
namespace {

constexpr uint64_t kLeastThreadBytes = 48 << 20;
constexpr uint64_t kPackingBytes = 5 * kMaxKeyBytes;  // for the copies of a long key on its way into a block
constexpr uint64_t kDealingBytes = Chunk::kMinBytes + (2 * kReaderMemoryBytes);
constexpr uint64_t kSampleKeys = 8 << 10;
constexpr uint64_t kLeastBuckets = 48;
constexpr size_t kMostBuckets = 2048;  // of one pass. Their search tree and their ends stay in the cache
constexpr uint64_t kDirectBuffersBytes = 16 * DirectWriter::kBufferBytes;  // of the spill files

// Of a thread's pages, where most lines spill. A piece has twice that, so about 1 MiB on disk.
uint64_t bucket_share_bytes(bool packs_spills) { return packs_spills ? 2 << 20 : 512 << 10; }

// Passes on lines with a guess of the front-coded bytes around them. A repeated key takes next to none.
class WeighedSample {
 public:
  WeighedSample(uint64_t step_bytes, const TakeSampleKey& take) : picker_{step_bytes}, take_(take) {}

  void draw_from(std::string_view lines) {
    const std::scoped_lock lock(mutex_);
    const char* last = nullptr;
    picker_.pick(lines, [&](std::string_view key) {
      if (std::exchange(last, key.data()) == key.data()) return;  // a long line is picked many times
      if (draws_of_.size() == kSampleKeys) draws_of_.clear();
      const uint32_t draws = ++draws_of_[static_cast<uint32_t>(checksum(key))];
      drawn_keys_ += draws == 1 ? 1 : 0;
      repeated_keys_ += draws == 2 ? 1 : 0;
      if (draws == 1) take_(key, std::max(picker_.step_bytes, key.size()) * 3 / 4);
    });
  }

  // A key's first draw weighs as much as any, and where many were drawn twice, more repeat unseen.
  bool is_misleading() const { return repeated_keys_ > 2 + (drawn_keys_ / 128); }

 private:
  std::mutex mutex_;
  LinePicker picker_;
  const TakeSampleKey& take_;
  boost::unordered_flat_map<uint32_t, uint32_t> draws_of_;  // by hash
  uint64_t drawn_keys_ = 0;
  uint64_t repeated_keys_ = 0;
};

ReadLines lines_of(StoredLineReader& reader) { return std::bind_front(&StoredLineReader::read, &reader); }

// With the pool, it takes all of the bucket's lines. Without, it copies those of one read.
void load(Chunk& chunk, const Bucket& bucket, StoredLines lines, PagePool* pool) {
  StoredLineReader reader(std::move(lines), pool);
  const auto read_key = [&](char* out, size_t) {
    out[bucket.lower_bound.copy(out, kMaxKeyBytes)] = '\n';
    return bucket.lower_bound.size() + 1;
  };
  chunk.clear();
  bucket.has_one_key ? chunk.fill(read_key, 1) : chunk.fill(lines_of(reader), pool != nullptr ? SIZE_MAX : 1);
}

std::string outermost_key(const Bucket& bucket, size_t most_bytes, auto is_beyond) {
  if (bucket.has_one_key) return bucket.lower_bound.substr(0, most_bytes);
  std::optional<std::string> found;
  StoredLineReader reader(bucket.lines, nullptr);
  for (Chunk chunk(Chunk::kMinBytes); chunk.fill(lines_of(reader), 1);) {
    for (const KeyRef& place : chunk.keys()) {
      const std::string_view key =
          chunk.lines().substr(place.offset, std::min<size_t>(place.length, most_bytes));
      if (!found || is_beyond(key, *found)) found = key;
    }
  }
  return found.value_or("");
}

}  // namespace

bool are_in_order(std::string_view lines) {
  constexpr size_t kPlaces = 32;
  std::vector<std::string_view> keys;
  for (size_t place = 0; place < kPlaces && !lines.empty(); ++place) {
    const std::string_view rest =
        lines.substr(lines.substr(0, place * lines.size() / kPlaces).rfind('\n') + 1);
    keys.push_back(rest.substr(0, rest.find('\n')));
  }
  return !keys.empty() && (std::ranges::is_sorted(keys) || std::ranges::is_sorted(keys, std::greater()));
}

bool goes_on_in_order(LineReader& input, uint64_t bytes) {
  std::string starts;  // of the first line of each read
  for (size_t reads = 0; reads <= bytes / kMaxKeyBytes; ++reads) {
    const std::string_view lines = input.peek(reads);
    if (lines.empty()) break;
    starts.append(lines.substr(0, std::min<size_t>(lines.find('\n'), 1 << 10))) += '\n';
    if (!are_in_order(lines) || !are_in_order(starts)) return false;
  }
  return true;
}

SampleSorter::SampleSorter(LineReader& input, Options options)
    : options_(std::move(options)),
      threads_(std::clamp<uint64_t>(options_.memory_bytes / kLeastThreadBytes, 1, options_.threads)),
      piece_bytes_(std::clamp<uint64_t>(options_.memory_bytes / threads_ / 128, 512 << 10, 4 << 20)),
      thread_bytes_(((options_.memory_bytes / 64 * 63) - (options_.bypass_cache ? kDirectBuffersBytes : 0)) /
                        threads_ -
                    piece_bytes_),
      chunk_bytes_(std::clamp<uint64_t>(thread_bytes_ / 64, Chunk::kMinBytes, 32 << 20)),
      pool_(2 * threads_ * (thread_bytes_ + (4 * kMostBuckets * PagePool::kPageBytes))) {
  std::deque<LineReader> siblings;
  std::vector<LineReader*> all_readers = {&input};
  while (all_readers.size() < threads_)
    all_readers.push_back(&siblings.emplace_back(LineReader::SiblingOf{input}));
  ReaderPool readers(all_readers);
  const std::string_view first_lines = input.peek();
  const auto bytes = static_cast<uint64_t>(static_cast<double>(options_.expected_bytes) * input.expansion());
  WeighedSample planners_sample(
      std::clamp<uint64_t>(bytes / kSampleKeys, 1 << 10, options_.memory_bytes >> 9), options_.sample);
  const ReadLines read = [&](char* out, size_t capacity) {
    const size_t got = ReaderPool::Loan(readers).read(out, capacity);
    options_.progress(got);
    planners_sample.draw_from({out, got});
    return got;
  };
  packs_spills_ = bytes > options_.cheap_bytes;
  spill_code_ = std::make_unique<SpillCode>(first_lines, options_.memory_bytes);
  share_memory(bytes);
  Bucket start = are_in_order(first_lines) ? read_start(read, bytes) : Bucket();
  StoredLineReader start_reader(std::move(start.lines), &pool_);
  const ReadLines read_all = [&](char* out, size_t capacity) {
    const size_t got = start_reader.read(out, capacity);
    return got > 0 ? got : read(out, capacity);
  };
  auto first = std::make_unique<Chunk>(Chunk::kMinBytes, true);
  first->fill(read_all, SIZE_MAX);
  sample_ = sample_for(bytes);
  std::ranges::move(deal(std::move(first), read_all, start, dealing_for(bytes), sample_, &totals_),
                    std::back_inserter(buckets_));
  siblings.clear();
  has_many_repeats_ = planners_sample.is_misleading();
  share_out(sample_, 0, buckets_.size());
  // The bounds of so wide a bucket prove no prefixes.
  for (size_t at = buckets_.size(); at-- > 0;) {
    if (!fits_chunk(buckets_[at]) && buckets_[at].bytes > totals_.bytes / 8) deal_again(at);
  }
}

LineSample SampleSorter::sample_for(uint64_t bytes) const {
  return LineSample(std::max<uint64_t>(bytes / kSampleKeys, 1 << 10),
                    std::min<uint64_t>(options_.memory_bytes / 128, 16 << 20));
}

// Lines in order give no splitters for those that follow. So as many as fit memory are first only sampled.
Bucket SampleSorter::read_start(const ReadLines& read, uint64_t bytes) {
  const uint64_t most_bytes = pages_bytes_ - (threads_ * 2 * kMaxKeyBytes);
  std::atomic<uint64_t> read_bytes = 0;
  const ReadLines read_some = [&](char* out, size_t capacity) {
    const size_t got = read_bytes < most_bytes ? read(out, capacity) : 0;
    read_bytes += got;
    return got;
  };
  LineSample sample = sample_for(std::min(bytes, most_bytes));
  Bucket all;
  Bucket start = std::move(
      deal(std::make_unique<Chunk>(Chunk::kMinBytes), read_some, all, dealing_for(0), sample).at(0));
  start.sample = std::move(sample);
  return start;
}

void SampleSorter::share_memory(uint64_t bytes) {
  // What a thread packs waits for the other threads' buckets, and may be as large as its chunk.
  const uint64_t chunks = threads_ > 1 ? 2 : 1;
  // Long pieces need large buckets. If their chunks would take much of the memory, all of it is used for
  // pages in one pass, and for chunks in the other.
  const uint64_t wanted_bytes = 4 * bytes / (thread_bytes_ / bucket_share_bytes(packs_spills_));
  const bool has_room = chunks * wanted_bytes <= thread_bytes_ / 4;
  if (has_room) chunk_bytes_ = std::clamp(wanted_bytes, chunk_bytes_, Chunk::kMaxBytes);
  spills_all_ = !has_room && bytes > 4 * options_.memory_bytes;
  if (spills_all_) chunk_bytes_ = std::min((thread_bytes_ - kPackingBytes) / chunks, Chunk::kMaxBytes);
  pages_bytes_ =
      threads_ * (thread_bytes_ - (spills_all_ ? kDealingBytes : (chunks * chunk_bytes_) + kPackingBytes));
}

bool SampleSorter::fits_chunk(const Bucket& bucket) const {
  return bucket.has_one_key || Chunk::memory_for(bucket.bytes, bucket.keys) <= chunk_bytes_;
}

SpillFile::Options SampleSorter::spilling() const {
  return {options_.scratch, spill_code_.get(), packs_spills_, options_.bypass_cache, piece_bytes_};
}

// Lines that fit memory get buckets that fit the cache. Those that must spill get few, since a piece is about
// twice a bucket's share of memory. But each should fit a chunk, after one pass or else after two.
Dealing SampleSorter::dealing_for(uint64_t bytes) {
  const uint64_t thread_bytes = pages_bytes_ / threads_;
  const uint64_t most = std::clamp<uint64_t>(thread_bytes / PagePool::kPageBytes / 4, 2, kMostBuckets);
  const uint64_t to_fit = 2 * bytes / (chunk_bytes_ - kMaxKeyBytes);
  const uint64_t least = to_fit <= most ? to_fit : static_cast<uint64_t>(std::sqrt(to_fit));
  // A small input gets smaller ones, for the sake of its preview.
  const uint64_t for_cache = std::max(bytes >> 20, std::min<uint64_t>(bytes >> 18, 256));
  const uint64_t wanted =
      std::min(for_cache, bytes > 2 * pages_bytes_ ? thread_bytes / bucket_share_bytes(packs_spills_) : most);
  return {pool_,
          spilling(),
          pages_bytes_,
          threads_,
          std::min(std::max({least, wanted, kLeastBuckets}), most),
          options_.memory_bytes / 128,
          [this](uint64_t) { options_.progress(0); }};
}

// The buckets that are needed last go first.
void SampleSorter::spill_until(const std::function<bool()>& has_room) {
  const auto file = std::make_shared<SpillFile>(spilling());
  for (auto bucket = buckets_.rbegin(); bucket != buckets_.rend() && !has_room(); ++bucket) {
    SpilledLines spilled;
    for (HeldLines& held : std::exchange(bucket->lines.held, {})) file->add(std::move(held), pool_, spilled);
    if (spilled.file) bucket->lines.spilled.push_back(spilled);
  }
  file->finish();
}

// Gives those of the buckets that will be dealt again their keys of the sample.
void SampleSorter::share_out(LineSample& sample, size_t begin, size_t end) {
  for (SortedKeyCursor keys = sample.sorted(); keys.next();) {
    while (begin + 1 < end && buckets_[begin + 1].lower_bound <= keys.entry().key) ++begin;
    if (fits_chunk(buckets_[begin])) continue;
    for (uint64_t left = keys.entry().count; left > 0; --left) buckets_[begin].sample.add(keys.entry().key);
  }
}

void SampleSorter::deal_again(size_t index) {
  Bucket parent = std::move(buckets_[index]);
  buckets_.erase(buckets_.begin() + static_cast<ptrdiff_t>(index));
  packs_spills_ = parent.bytes > options_.cheap_bytes;
  Dealing dealing = dealing_for(parent.bytes + (parent.keys * sizeof(KeyRef)));
  // Its own pages are free as soon as they are read.
  uint64_t own_bytes = 0;
  for (const HeldLines& held : parent.lines.held) own_bytes += held.pages.size() * PagePool::kPageBytes;
  const auto free_bytes = [&] {
    return pages_bytes_ - std::min(pages_bytes_, pool_.used_bytes() - own_bytes);
  };
  const uint64_t wanted_bytes =
      (parent.bytes * 5 / 4) + (threads_ * ((dealing.buckets * PagePool::kPageBytes) + Chunk::kMinBytes));
  spill_until([&] { return free_bytes() >= wanted_bytes; });
  dealing.pages_bytes = free_bytes();

  StoredLineReader reader(std::move(parent.lines), &pool_);
  auto first = std::make_unique<Chunk>(Chunk::kMinBytes);
  first->fill(lines_of(reader), std::max<uint64_t>(dealing.buckets << 12, 3 * parent.bytes / parent.keys));
  LineSample sample(1 + (parent.bytes / (8 * dealing.buckets)), dealing.splitters_bytes);
  std::vector<Bucket> children = deal(std::move(first), lines_of(reader), parent, dealing, sample);
  buckets_.insert(buckets_.begin() + static_cast<ptrdiff_t>(index), std::move_iterator(children.begin()),
                  std::move_iterator(children.end()));
  share_out(sample, index, index + children.size());
}

uint64_t SampleSorter::prefix_credit(uint64_t wanted) const {
  std::atomic<uint64_t> credit = 0;
  for (const Bucket& bucket : buckets_) credit += bucket.prefix_credit;
  if (credit >= wanted) return credit;
  std::atomic<size_t> next = 0;
  Crew().run(threads_, [&] {
    Chunk chunk(chunk_bytes_);
    for (size_t at = next++; at < buckets_.size() && credit < wanted; at = next++) {
      if (buckets_[at].has_one_key) continue;
      uint64_t proven = 0;
      StoredLineReader reader(buckets_[at].lines, nullptr);
      for (; chunk.fill(lines_of(reader), SIZE_MAX); options_.progress(0)) {
        for (SortedKeyCursor keys = chunk.sort(); keys.next();)
          proven += prefix_credit_of(keys.entry(), keys.distinguishing_bytes());
      }
      credit += proven - std::min(proven, buckets_[at].prefix_credit);
    }
  });
  return credit;
}

void SampleSorter::sample_distinct_keys(const TakeSampleKey& take) const {
  constexpr uint64_t kStepBytes = 4 << 10;
  std::atomic<size_t> next = 0;
  Crew().run(threads_, [&] {
    Chunk chunk(chunk_bytes_);
    SampleSpacer spacer(take, kStepBytes);
    for (size_t at = next++; at < buckets_.size(); at = next++) {
      if (buckets_[at].has_one_key) {
        spacer.pass({buckets_[at].lower_bound});
        continue;
      }
      StoredLineReader reader(buckets_[at].lines, nullptr);
      for (; chunk.fill(lines_of(reader), SIZE_MAX); options_.progress(0)) {
        for (SortedKeyCursor keys = chunk.sort(); keys.next();) spacer.pass(keys.entry());
      }
    }
  });
}

std::pair<std::string, std::string> SampleSorter::first_and_last_key(size_t most_bytes) const {
  if (buckets_.empty()) return {};
  return {outermost_key(buckets_.front(), most_bytes, std::less()),
          outermost_key(buckets_.back(), most_bytes, std::greater())};
}

// Neighbours in a sample share less than true ones do, so the estimate is high.
uint64_t SampleSorter::estimate_front_coded_bytes() {
  uint64_t all_bytes = 0;
  for (SortedKeyCursor keys = sample_.sorted(); keys.next();) {
    const Entry& entry = keys.entry();
    all_bytes +=
        1 + (totals_.bytes / sample_.size() * (entry.key.size() - entry.lcp + 1) / (entry.key.size() + 1));
  }
  return all_bytes;
}

void SampleSorter::preview(uint64_t bytes, const std::function<void(const Entry&)>& take) const {
  constexpr size_t kMostPlaces = 128;
  const size_t places = std::min(buckets_.size(), kMostPlaces);
  Chunk chunk(Chunk::kMinBytes);
  std::string last_key;
  for (size_t place = 0; place < places; ++place) {
    const Bucket& bucket = buckets_[((2 * place) + 1) * buckets_.size() / (2 * places)];
    load(chunk, bucket, bucket.lines, nullptr);
    SortedKeyCursor keys = chunk.sort();
    for (uint64_t taken_bytes = 0; taken_bytes <= bytes / places && keys.next();) {
      Entry entry = keys.entry();
      if (taken_bytes == 0) entry.lcp = static_cast<uint32_t>(common_prefix(last_key, entry.key));
      if (bucket.has_one_key) entry.count = bucket.keys;
      take(entry);
      taken_bytes += entry.key.size() - entry.lcp + 2;
    }
    last_key = keys.entry().key;
  }
}

void SampleSorter::sort(const std::function<void(SortedBucket&)>& take,
                        const std::function<void()>& on_failure) {
  sample_ = LineSample();
  std::mutex mutex;
  size_t number = 0;
  uint64_t ordinal = 0;
  std::string last_bound;
  while (!buckets_.empty()) {
    while (!fits_chunk(buckets_.front())) deal_again(0);
    if (spills_all_) {
      spill_until([] { return false; });
      pool_.release();
    }
    Crew crew(on_failure);
    crew.run(threads_, [&] {
      Chunk chunk(chunk_bytes_);
      std::unique_lock lock(mutex);
      for (; !crew.has_failed() && !buckets_.empty() && fits_chunk(buckets_.front()); lock.lock()) {
        Bucket bucket = std::move(buckets_.front());
        buckets_.pop_front();
        SortedBucket sorted{number++,
                            std::exchange(ordinal, ordinal + bucket.keys),
                            bucket.lower_bound,
                            common_prefix(last_bound, bucket.lower_bound),
                            nullptr,
                            {},
                            bucket.has_one_key ? bucket.keys : 1};
        last_bound = bucket.lower_bound;
        lock.unlock();
        load(chunk, bucket, std::move(bucket.lines), &pool_);
        invariant(chunk.keys().size() * sorted.copies == bucket.keys,
                  "a bucket has the lines that were dealt to it");
        chunk.sort_all();
        sorted.text = chunk.lines().data();
        sorted.keys = chunk.keys();
        take(sorted);
        options_.progress(0);
      }
    });
  }
}

}  // namespace prefixsort
