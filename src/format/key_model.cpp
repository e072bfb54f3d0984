#include "format/key_model.h"

#include <deque>
#include <map>
#include <mutex>

#include "format/key_model_codes.h"
#include "format/text_model_tables.h"

namespace prefixsort {

void KeySample::add(const Entry& entry) {
  keys_ += entry.key;
  numbers_.emplace_back(entry.key.size(), entry.lcp, entry.count);
}

std::vector<Entry> KeySample::entries() const {
  std::vector<Entry> all;
  ByteReader keys(keys_);
  for (const auto& [key_bytes, lcp, count] : numbers_) all.emplace_back(keys.bytes(key_bytes), lcp, count);
  return all;
}

std::string KeyModel::train(const KeySample& sample, size_t max_bytes) {
  std::string text;
  for (const Entry& entry : sample.entries()) text.append(entry.key.substr(entry.lcp)) += '\n';
  return TextModel::train(text, max_bytes);
}

std::shared_ptr<const KeyModel> KeyModel::cached(uint64_t id, const std::function<std::string()>& read) {
  if (id == 0) return none();
  constexpr size_t kMostIdleModels = 4;
  static std::mutex mutex;
  static std::map<uint64_t, std::weak_ptr<const KeyModel>> loaded;
  static std::deque<std::shared_ptr<const KeyModel>> latest;  // these stay though nobody uses them
  std::unique_lock lock(mutex);
  if (auto model = loaded[id].lock()) return model;
  lock.unlock();  // a hung disk must not hold up other readers
  auto model = std::make_shared<const KeyModel>(read());
  if (model->id() != id) fail(Fault::kCorrupt, "a model of keys fails its checksum");
  lock.lock();
  if (auto rival = loaded[id].lock()) return rival;
  loaded[id] = latest.emplace_back(model);
  if (latest.size() > kMostIdleModels) latest.pop_front();
  std::erase_if(loaded, [](const auto& one) { return one.second.expired(); });
  return model;
}

const std::shared_ptr<const KeyModel>& KeyModel::none() {
  static const auto model = std::make_shared<const KeyModel>("");
  return model;
}

KeyModel::KeyModel(std::string_view stored)
    : stored_(stored), id_(stored.empty() ? 0 : checksum(stored)), codes_(std::make_unique<Codes>()) {
  if (!stored.empty()) codes_->words.emplace(stored);
}

KeyModel::~KeyModel() = default;

size_t KeyModel::memory_bytes() const {
  return 2 * stored_.size() + (codes_->words ? codes_->words->tables().model.memory_bytes() : 0);
}

}  // namespace prefixsort
