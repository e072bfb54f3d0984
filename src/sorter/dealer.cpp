#include "sorter/dealer.h"

#include "base/clock.h"
#include "base/cpu.h"
#include "sorter/crew.h"
#include "sorter/machine.h"
#include "sorter/splitter_tree.h"
#include "strings/lcp.h"

namespace prefixsort {
namespace {

// Each has a stretch of the buckets, so that the disk is freed as they are sorted.
constexpr size_t kSpillFiles = 8;
using SpillFiles = std::array<std::shared_ptr<SpillFile>, kSpillFiles>;

// One thread's part of every bucket. Threads share nothing but the pool and the spill files.
class Dealer {
 public:
  Dealer(const SplitterTree& tree, const std::vector<Bucket>& buckets, const Dealing& dealing)
      : tree_(tree), buckets_(buckets), dealing_(dealing), ends_(buckets.size()), lanes_(buckets.size()) {
    for (size_t at = 0; at < buckets.size(); ++at) ends_[at].proven_bytes = buckets[at].shared_bytes + 1;
  }
  Dealer(Dealer&&) = delete;
  ~Dealer() {
    for (char* const page : spare_pages_) dealing_.pool.give_back(page);
  }

  void add(const Chunk& chunk, const SpillFiles& files) {
    run_fastest<add_lines>(*this, chunk.lines().data(), chunk.keys());
    // The fullest lane makes the longest write, and later the longest read.
    while (pages_ * PagePool::kPageBytes > dealing_.pages_bytes / dealing_.threads) {
      const auto fullest =
          std::ranges::max_element(lanes_, {}, [](const Lane& lane) { return lane.pages.size(); });
      const auto number = static_cast<size_t>(fullest - lanes_.begin());
      files[number * files.size() / lanes_.size()]->add(take_held(number), dealing_.pool, fullest->spilled,
                                                        has_time_to_pack());
    }
  }

  void move_into(Bucket& bucket, size_t number) {
    Lane& lane = lanes_[number];
    if (!lane.pages.empty()) bucket.lines.held.push_back(take_held(number));
    if (lane.spilled.file) bucket.lines.spilled.push_back(std::move(lane.spilled));
    bucket.keys += ends_[number].keys;
    bucket.bytes += lane.earlier_bytes;
    bucket.prefix_credit += ends_[number].prefix_credit;
  }

 private:
  // What each line needs of its lane, in half a cache line.
  struct End {
    char* at = nullptr;
    uint32_t room_bytes = 0;  // in the last page
    uint32_t proven_bytes = 0;
    uint64_t keys = 0;
    uint64_t prefix_credit = 0;
  };
  struct Lane {
    std::vector<char*> pages;
    uint64_t earlier_bytes = 0;  // that are not in those
    SpilledLines spilled;
  };

  [[gnu::always_inline]] static void add_lines(Dealer& self, const char* text, std::span<const KeyRef> keys) {
    std::array<uint32_t, SplitterTree::kBatchKeys> numbers;
    End* const ends = self.ends_.data();
    for (size_t first = 0; first < keys.size(); first += numbers.size()) {
      const auto batch = keys.subspan(first, std::min(numbers.size(), keys.size() - first));
      self.tree_.classify(text, batch, numbers.data());
      for (size_t i = 0; i < batch.size(); ++i) {
        const Padded line({text + batch[i].offset, batch[i].length + 1});
        End& end = ends[numbers[i]];
        ++end.keys;
        end.prefix_credit += std::min(batch[i].length, end.proven_bytes);
        if (end.room_bytes < std::max(line.size(), kPaddingBytes)) [[unlikely]] {
          self.add_across_pages(line, numbers[i]);
          continue;
        }
        char* const out = std::exchange(end.at, end.at + line.size());
        end.room_bytes -= line.size();
        for (size_t ahead = 128; ahead < 256; ahead += 64)
          __builtin_prefetch(out + line.size() + ahead, 1, 2);
        copy_text(line, out);
      }
    }
  }

  [[gnu::noinline]] void add_across_pages(std::string_view line, size_t number) {
    if (buckets_[number].has_one_key) {
      lanes_[number].earlier_bytes += line.size();
      return;
    }
    for (End& end = ends_[number]; !line.empty();) {
      if (end.room_bytes == 0) {
        if (spare_pages_.empty()) spare_pages_ = dealing_.pool.take();
        end.at = lanes_[number].pages.emplace_back(spare_pages_.back());
        spare_pages_.pop_back();
        end.room_bytes = PagePool::kPageBytes;
        ++pages_;
      }
      const size_t copied = line.copy(end.at, end.room_bytes);
      line.remove_prefix(copied);
      end.at += copied;
      end.room_bytes -= copied;
    }
  }

  // Packing a piece and unpacking it take about twice the CPU of dealing it. That pays only while the thread
  // mostly waits, as it does for a disk of under 700 MB/s. Little waiting may be chance.
  bool has_time_to_pack() const {
    constexpr int64_t kLeastAsleepMs = 200;
    const int64_t asleep_ms = thread_asleep_ms() - first_asleep_ms_;
    return asleep_ms > kLeastAsleepMs + (steady_ms() - began_ms_ - asleep_ms);
  }

  HeldLines take_held(size_t number) {
    Lane& lane = lanes_[number];
    const uint64_t bytes =
        (lane.pages.size() * PagePool::kPageBytes) - std::exchange(ends_[number].room_bytes, 0);
    lane.earlier_bytes += bytes;
    pages_ -= lane.pages.size();
    return {std::exchange(lane.pages, {}), bytes};
  }

  const SplitterTree& tree_;
  const std::vector<Bucket>& buckets_;
  const Dealing& dealing_;
  std::vector<End> ends_;
  std::vector<Lane> lanes_;
  uint64_t pages_ = 0;  // of the lanes
  std::vector<char*> spare_pages_;
  const int64_t began_ms_ = steady_ms();
  const int64_t first_asleep_ms_ = thread_asleep_ms();
};

// The first lines stand for the rest if the input is shuffled. If it is in order, only the sample does.
std::vector<std::string> splitters_for(Chunk& first, Bucket& parent, const Dealing& dealing) {
  constexpr size_t kLeastKeysPerBucket = 4;
  const size_t sampled = std::min(dealing.buckets, parent.sample.size() / kLeastKeysPerBucket);
  std::vector<std::string> splitters;
  choose_splitters(parent.sample.sorted(), parent.sample.bytes(), sampled, dealing.splitters_bytes,
                   splitters);
  parent.sample = LineSample();
  choose_splitters(first.sort(), first.bytes(),
                   std::min(dealing.buckets - sampled, first.keys().size() / kLeastKeysPerBucket),
                   dealing.splitters_bytes, splitters);
  std::erase(splitters, parent.lower_bound);
  std::ranges::sort(splitters);
  splitters.erase(std::ranges::unique(splitters).begin(), splitters.end());
  return splitters;
}

std::vector<Bucket> empty_buckets(const Bucket& parent, const std::vector<std::string>& splitters) {
  std::vector<Bucket> buckets(splitters.size() + 1);
  for (size_t at = 0; at < splitters.size(); ++at) {
    const std::string& lower = at == 0 ? parent.lower_bound : splitters[at - 1];
    buckets[at].shared_bytes = common_prefix(lower, splitters[at]);
    buckets[at].has_one_key = holds_one_key(lower, splitters[at]);
  }
  buckets.back().shared_bytes = parent.shared_bytes;
  return buckets;
}

}  // namespace

void LineSample::add(std::string_view key) {
  keys_.emplace_back(text_.size(), key.size());
  copy_text(key, text_.extend(key.size()));
}

void LinePicker::pick(std::string_view lines, const std::function<void(std::string_view)>& take) {
  for (size_t start = 0, end = 0; next < lines.size();) {
    if (next >= end) {  // or else a long line is picked again
      start = lines.substr(0, next).rfind('\n') + 1;
      end = lines.find('\n', next) + 1;
    }
    take(lines.substr(start, end - 1 - start));
    // Steps vary, or input with a period could hide from them.
    next += 1 + (step_bytes / 2) + (checksum({}, ++picked) % step_bytes);
  }
  next -= lines.size();
}

void LineSample::draw_from(std::string_view lines) {
  picker_.pick(lines, [&](std::string_view key) {
    add(key);
    if (bytes() + (size() * sizeof(KeyRef)) <= most_bytes_ || size() <= 2) return;
    LineSample half;
    for (size_t at = picker_.picked % 2; at < size(); at += 2)
      half.add(text_.view().substr(keys_[at].offset, keys_[at].length));
    text_ = std::move(half.text_);
    keys_ = std::move(half.keys_);
    picker_.step_bytes *= 2;
  });
}

std::vector<Bucket> deal(std::unique_ptr<Chunk> first, const ReadLines& read, Bucket& parent,
                         const Dealing& dealing, LineSample& sample, Totals* totals) {
  SplitterTree tree(splitters_for(*first, parent, dealing));
  std::vector<Bucket> buckets = empty_buckets(parent, tree.splitters());
  SpillFiles files;
  for (auto& file : files) file = std::make_shared<SpillFile>(dealing.spilling);
  std::mutex mutex;
  Crew crew;
  crew.run(dealing.threads, [&] {
    Dealer dealer(tree, buckets, dealing);
    std::unique_lock lock(mutex);
    std::unique_ptr<Chunk> chunk =
        first ? std::move(first) : std::make_unique<Chunk>(Chunk::kMinBytes, totals != nullptr);
    for (bool more = true; more; lock.lock()) {
      sample.draw_from(chunk->lines());
      if (totals != nullptr) *totals += chunk->totals();
      lock.unlock();
      dealer.add(*chunk, files);
      dealing.progress(chunk->bytes());
      more = !crew.has_failed() && chunk->fill(read, 1);
    }
    for (size_t at = 0; at < buckets.size(); ++at) dealer.move_into(buckets[at], at);
  });
  for (const auto& file : files) file->finish();

  std::vector<std::string> splitters = std::move(tree).take_splitters();
  for (size_t at = 0; at < buckets.size(); ++at) {
    Bucket& bucket = buckets[at];
    bucket.lower_bound = std::move(at == 0 ? parent.lower_bound : splitters[at - 1]);
    // All keys but the first share that much with the key before them. See `prefix_credit_of`.
    const uint64_t unproven = bucket.shared_bytes >= 2 ? bucket.shared_bytes + 1 : UINT64_MAX;
    bucket.prefix_credit -= std::min(bucket.prefix_credit, unproven);
  }
  std::erase_if(buckets, [](const Bucket& bucket) { return bucket.keys == 0; });
  return buckets;
}

}  // namespace prefixsort
