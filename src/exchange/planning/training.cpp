#include "exchange/planning/training.h"

#include "exchange/packets.h"
#include "exchange/slice_budget.h"

namespace prefixsort {
namespace {

// One of so many that are spread over a run with keys.
std::string key_at(const KeyFile& run, uint64_t place, uint64_t places) {
  if (!run.is_indexed()) return run.first_key(place * run.blocks() / places);
  KeyFileCursor cursor(run);
  return cursor.seek_ordinal(place * run.keys() / places) ? std::string(cursor.entry().key) : "";
}

// Calls `visit(entry, prefix)` on a stretch of keys at each of many places, until it has taken `place_bytes`
// there. It returns how many it took.
template <typename Visit>
void visit_places(const SourceRuns& runs, uint64_t places, uint64_t place_bytes, Visit visit) {
  for (uint64_t place = 0; place < places && !runs.empty(); ++place) {
    const KeyFile& run = *runs[place % runs.size()];
    if (run.blocks() == 0) continue;
    KeyFileCursor cursor(run, key_at(run, place, places));
    uint64_t taken_bytes = 0;
    for_each_with_prefix(cursor, [&](const Entry& entry, size_t prefix) {
      taken_bytes += visit(entry, prefix);
      return taken_bytes < place_bytes;
    });
  }
}

// Whole keys need one round and pack better, but all of them count as sorting. So unless they are `wanted`,
// they must be small beside their distinguishing prefixes.
bool should_keys_go_whole(const SourceRuns& runs, bool wanted) {
  constexpr uint64_t kPlaces = 32;
  constexpr uint64_t kPlaceBytes = 4 << 10;
  SliceBudget slice_budget;
  uint64_t prefix_bytes = 0;
  std::string texts;
  visit_places(runs, kPlaces, kPlaceBytes, [&](const Entry& entry, size_t prefix) {
    slice_budget.whole_key(entry.count, prefix);
    prefix_bytes += prefix;
    const std::string_view text = entry.key.substr(entry.lcp, 16 * kPlaceBytes);
    texts.append(text) += '\n';
    return text.size() + 1;
  });
  std::string packed;
  pack(texts, Codec::kBalanced, packed);
  // A slice that cannot pay has been packed in vain, so nearly all must be able to, even without a model.
  return (wanted || 3 * packed.size() < prefix_bytes) && slice_budget.covers(packed.size() * 5 / 4);
}

// Captures of one URL tie until their timestamps, round after round, unless their first heads take those in.
// That doubles the sorting bytes of other CDX lines. So unless fewer rounds are `wanted`, many URLs must
// repeat.
bool should_heads_be_long(const SourceRuns& runs, bool wanted) {
  constexpr uint64_t kPlaces = 16;
  constexpr uint64_t kPlaceKeys = 64;
  constexpr size_t kTimestampBytes = 15;
  SliceBudget slice_budget;
  uint64_t keys = 0;
  uint64_t names = 0;
  uint64_t repeats = 0;
  std::string heads;
  if (runs.empty()) return false;
  const KeyFile& run = **std::ranges::max_element(runs, {}, &KeyFile::blocks);
  for (uint64_t place = 0; place < kPlaces && run.blocks() > 0; ++place) {
    SliceCursor cursor(runs, {key_at(run, place, kPlaces)});
    for_each_with_prefix(cursor, [&](const Entry& entry, size_t prefix) {
      const std::string_view name =
          entry.key.substr(0, TailCode::split(Padded(entry.key.substr(0, 4 << 10))).value_or(0));
      slice_budget.earn_first_head(entry.count, prefix);
      names += name.empty() ? 0 : 1;
      repeats += !name.empty() && prefix + kTimestampBytes > name.size() ? 1 : 0;
      heads.append(name.substr(std::min<size_t>(entry.lcp, name.size()))) += '\n';
      return ++keys % kPlaceKeys != 0;
    });
  }
  if (2 * names <= keys) return false;
  std::string packed;
  pack(heads, Codec::kBalanced, packed);
  // A model sends about two thirds of what zstd does. Where rounds are dear, it is enough if many slices pay.
  if (wanted) return slice_budget.covers(packed.size() / 2);
  return 8 * repeats > keys && slice_budget.covers(packed.size() * 3 / 4);
}

// Places are starts of blocks. A sample that repeats one would make the model's trial look too good.
// If keys `are_cut` into heads and tails on the wire, a quarter are cut here too.
KeySample sample_keys(const SourceRuns& runs, uint64_t sample_bytes, bool are_cut) {
  uint64_t blocks = 0;
  for (const auto& run : runs) blocks += run->blocks();
  const uint64_t places = std::clamp<uint64_t>(blocks, 1, 256);
  const uint64_t place_bytes = sample_bytes / places;
  KeySample sample;
  HeadWish wishes;
  uint64_t keys = 0;
  std::vector<std::pair<std::string, uint32_t>> cut;  // keys, and the sizes of their heads
  visit_places(runs, places, place_bytes, [&](const Entry& entry, size_t prefix) {
    const size_t size = entry.key.size();
    const size_t wanted = prefix + SliceBudget::kFirstStepBytes + wishes.next(prefix - entry.lcp);
    if (are_cut && keys++ / 32 % 4 == 0 && size <= place_bytes) {
      cut.emplace_back(entry.key, end_of_word(entry.key, std::min(size, wanted), size));
      return sample.add_cut({entry.key.substr(0, cut.back().second), entry.lcp, entry.count}, place_bytes);
    }
    size_t bytes = 0;
    for (const auto& [key, head_bytes] : std::exchange(cut, {}))
      bytes += sample.add_cut({key, head_bytes}, place_bytes);
    return bytes + sample.add_cut(entry, place_bytes);
  });
  return sample;
}

}  // namespace

pb::Models train_models(const SourceRuns& runs, const pb::TrainModels& request, uint64_t sample_bytes) {
  pb::Models models;
  models.set_whole_keys(request.for_changes() || should_keys_go_whole(runs, request.wants_whole_keys()));
  if (request.max_bytes() == 0) return models;
  // Links wait for the training, so beyond this a larger sample pays only in a larger job.
  constexpr uint64_t kGoodSampleBytes = 5 << 19;
  const uint64_t useful_bytes =
      std::max(std::min(64 * request.max_bytes(), kGoodSampleBytes), 16 * request.max_bytes());
  sample_bytes = std::min(useful_bytes, sample_bytes);
  // Every file holds the key model, so it takes only half of what the job can pay for.
  const uint64_t model_bytes = request.max_bytes() / 2;
  models.set_long_heads(!models.whole_keys() && should_heads_be_long(runs, request.wants_whole_keys()));
  const bool are_cut = !models.whole_keys() && !models.long_heads();
  models.set_key_model(KeyModel::train(sample_keys(runs, sample_bytes, are_cut), model_bytes));
  return models;
}

}  // namespace prefixsort
