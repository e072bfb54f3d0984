// A stored model. `sized` is a varint length and that many bytes, and either of those parts may be empty.
//
//   version:1 | sized tail code (tails/model.cpp) | sized word model (text_model.cpp)

#include "format/key_model.h"

#include <list>
#include <map>
#include <mutex>

#include "format/block_builder.h"
#include "format/key_model_codes.h"

namespace prefixsort {
namespace {

constexpr char kVersion = 1;

class ModelCache {
 public:
  using Model = std::shared_ptr<const KeyModel>;

  static ModelCache& shared() {
    static auto* const cache = new ModelCache;  // threads may outlive the statics
    return *cache;
  }

  // The model with this id, or else `offered`, which may be null.
  Model use(uint64_t id, Model offered) {
    const std::lock_guard lock(mutex_);
    if (Model known = loaded_[id].lock()) offered = std::move(known);
    if (offered && (latest_.empty() || latest_.front() != offered)) {
      latest_.remove(offered);
      loaded_[id] = latest_.emplace_front(offered);
      size_t bytes = 0;
      latest_.remove_if([&, place = 0](const Model& model) mutable {
        return ++place > 2 && (bytes += model->memory_bytes()) > most_idle_model_bytes;
      });
    }
    std::erase_if(loaded_, [](const auto& one) { return one.second.expired(); });
    return offered;
  }

 private:
  std::mutex mutex_;
  std::map<uint64_t, std::weak_ptr<const KeyModel>> loaded_;
  std::list<Model> latest_;  // these stay though nobody uses them
};

}  // namespace

void KeySample::add(const Entry& entry) {
  char* const key = keys_.extend(entry.key.size());
  copy_text(entry.key, key);
  const size_t dropped_bytes = TailCode::split(Padded({key, entry.key.size()})) ? 0 : entry.lcp;
  keys_.end_at(std::ranges::copy(entry.key.substr(dropped_bytes), key).out);
  numbers_.emplace_back(dropped_bytes, entry.key.size() - dropped_bytes, entry.lcp, entry.count);
}

std::string KeyModel::train(const KeySample& sample, size_t max_bytes) {
  constexpr size_t kHeaderBytes = 8;
  constexpr size_t kLeastBytes = 512;
  if (std::min(max_bytes, sample.bytes()) < kLeastBytes) return {};
  std::vector<std::string_view> keys;
  for (ByteReader all(sample.keys_.view()); const auto& numbers : sample.numbers_)
    keys.push_back(all.bytes(numbers.kept_bytes));
  const std::string tails = TailCode::train(keys, max_bytes / 2);

  BlockColumns columns;
  for (size_t at = 0; const auto& [dropped_bytes, kept_bytes, whole_lcp, count] : sample.numbers_) {
    const Padded key(keys[at++]);
    const auto head_bytes = tails.empty() || dropped_bytes > 0 ? std::nullopt : TailCode::split(key);
    const size_t lcp = std::min<size_t>(whole_lcp, head_bytes.value_or(whole_lcp));
    columns.add(lcp, key.substr(0, head_bytes.value_or(kept_bytes)).substr(lcp - dropped_bytes), count,
                !tails.empty() && !head_bytes);
  }
  const std::string words =
      TextModel::train(columns.text.view(), max_bytes - std::min(max_bytes, kHeaderBytes + tails.size()),
                       columns.numbers.view(), static_cast<size_t>(BlockScale::kSmall) << 10);
  if (tails.empty() && words.empty()) return {};
  std::string stored(1, kVersion);
  for (const std::string& part : {tails, words}) {
    append_varint(stored, part.size());
    stored += part;
  }
  return stored;
}

std::shared_ptr<const KeyModel> KeyModel::cached(uint64_t id, const std::function<std::string()>& read) {
  if (auto model = find(id)) return model;
  auto model = std::make_shared<const KeyModel>(read());
  if (model->id() != id) fail(Fault::kCorrupt, "a model of keys fails its checksum");
  return ModelCache::shared().use(id, std::move(model));
}

std::shared_ptr<const KeyModel> KeyModel::cached(std::string_view stored) {
  return stored.empty() ? none() : cached(checksum(stored), [&] { return std::string(stored); });
}

std::shared_ptr<const KeyModel> KeyModel::find(uint64_t id) {
  return id == 0 ? none() : ModelCache::shared().use(id, nullptr);
}

const std::shared_ptr<const KeyModel>& KeyModel::none() {
  static const auto model = std::make_shared<const KeyModel>("");
  return model;
}

KeyModel::KeyModel(std::string_view stored)
    : stored_(stored), id_(stored.empty() ? 0 : checksum(stored)), codes_(std::make_unique<Codes>()) {
  if (stored.empty()) return;
  ByteReader parts(stored);
  if (const uint64_t version = parts.varint(); version != kVersion)
    fail(Fault::kCorrupt, "a model of keys has version {}, which a later release wrote", version);
  if (const std::string_view tails = parts.sized(); !tails.empty()) codes_->tails.emplace(tails);
  if (const std::string_view words = parts.sized(); !words.empty()) codes_->words.emplace(words);
}

KeyModel::~KeyModel() = default;

size_t KeyModel::memory_bytes() const {
  return sizeof(Codes) + stored_.size() + (codes_->words ? codes_->word_model().memory_bytes() : 0) +
         (codes_->tails ? codes_->tails->memory_bytes() : 0);
}

}  // namespace prefixsort
