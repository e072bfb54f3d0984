#pragma once

#include "base/error.h"
#include "gen/dice.h"
#include "log/replica/log_disk.h"

namespace prefixsort {

// A disk whose unsynced sectors are each kept or lost in a power cut.
class SimulatedLogDisk final : public LogDisk {
 public:
  using Files = std::map<LogFileId, std::string>;

  void write(LogFileId file, uint64_t offset, std::string_view bytes) override {
    std::string& content = cached[file];
    if (offset > content.size()) fail(Fault::kMissing, "the file has lost its end");
    content.replace(offset, bytes.size(), bytes);
    if (fails_syncs) fail(Fault::kDisk, "the sync has failed");
    if (!skips_syncs) synced[file] = content;
    written_bytes[file] = std::max(written_bytes[file], offset + bytes.size());
  }
  std::string read(LogFileId file, uint64_t offset, size_t size) override {
    const std::string& content = find(file);
    return content.substr(std::min(offset, content.size()), size);
  }
  void settle(LogFileId file) override {
    if (fails_syncs) fail(Fault::kDisk, "the sync has failed");
    synced[file] = find(file);
  }
  std::vector<LogFileId> list() override {
    std::vector<LogFileId> files;
    for (const auto& [file, content] : cached) files.push_back(file);
    return files;
  }
  void remove(LogFileId file) override {
    cached.erase(file);
    synced.erase(file);
  }

  void cut_power(Dice& dice) {
    constexpr size_t kSectorBytes = 16;
    for (const auto& [file, content] : cached) {
      if (!synced.contains(file) && dice.one_in(2)) continue;
      std::string& left = synced[file];
      left.resize(std::max<size_t>(left.size(), dice.below(content.size() + 1)));
      for (size_t at = 0; at < left.size(); at += kSectorBytes)
        if (dice.one_in(2)) content.copy(left.data() + at, std::min(kSectorBytes, left.size() - at), at);
    }
    cached = synced;
  }
  void replace_by(Files files) { cached = synced = std::move(files); }

  Files cached;
  Files synced;
  std::map<LogFileId, uint64_t> written_bytes;  // the most that it has ever called durable
  bool fails_syncs = false;
  bool skips_syncs = false;

 private:
  const std::string& find(LogFileId file) const {
    if (!cached.contains(file)) fail(Fault::kMissing, "there is no such file");
    return cached.at(file);
  }
};

}  // namespace prefixsort
