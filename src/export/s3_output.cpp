#include "export/s3_output.h"

#include <cstdlib>
#include <random>
#include <thread>
#include <utility>

#include "base/error.h"
#include "base/log.h"

namespace prefixsort {
namespace {

class ObjectOutput final : public Output {
 public:
  ObjectOutput(S3Url url, const Path& scratch) : url_(std::move(url)), spool_(scratch) {}
  void write(std::string_view bytes) override { spool_.append(bytes); }
  void finish() override { put_object(url_, spool_); }

 private:
  S3Url url_;
  Spool spool_;
};

class UploadOutput final : public Output {
 public:
  UploadOutput(const S3Url& url, Path scratch, uint64_t most_bytes, std::function<void(const S3Upload&)> take)
      : scratch_(std::move(scratch)),
        part_bytes_(S3Upload::part_bytes(most_bytes)),
        upload_(S3Upload::start(url)),
        take_(std::move(take)) {}

  ~UploadOutput() override {
    if (!is_taken_) abandon(upload_);
  }

  void write(std::string_view bytes) override {
    while (!bytes.empty()) {
      const std::string_view some = bytes.substr(0, part_bytes_ - spool_.bytes());
      spool_.append(some);
      bytes.remove_prefix(some.size());
      if (spool_.bytes() == part_bytes_) add_part();
    }
  }

  void finish() override {
    if (spool_.bytes() > 0) add_part();
    is_taken_ = true;
    take_(upload_);
  }

 private:
  void add_part() { upload_.add_part(std::exchange(spool_, Spool(scratch_))); }

  Path scratch_;
  Spool spool_{scratch_};
  uint64_t part_bytes_;
  S3Upload upload_;
  std::function<void(const S3Upload&)> take_;
  bool is_taken_ = false;
};

// Claims are listed in the order of their rounds. Those of release 0.8.0 have none, and come first.
S3Url next_claim(const S3Url& claims) {
  const std::vector<S3Url> earlier = list_all(claims + "r");
  std::random_device dice;
  const uint64_t round =
      earlier.empty() ? 0 : std::strtoull(earlier.back().key.c_str() + claims.key.size() + 1, nullptr, 10);
  return claims + fmt::format("r{:020}-{:016x}", round + 1, (uint64_t{dice()} << 32U) | dice());
}

// One round of Disk Paxos (Gafni and Lamport, 2003), so writers may die or pause at any step. A claim is put
// empty, and then with the bytes of the latest claim that has any. They are chosen if it is still the latest.
std::optional<std::string> try_to_choose(std::string bytes, const S3Url& claims) {
  const S3Url claim = next_claim(claims);
  const auto is_latest = [&](const std::vector<S3Url>& all) { return !all.empty() && all.back() == claim; };
  put_object(claim, "");
  const std::vector<S3Url> earlier = list_all(claims);
  if (!is_latest(earlier)) return std::nullopt;
  for (const S3Url& one : earlier) {
    if (const std::string theirs = get_object(one).value_or(""); !theirs.empty()) bytes = theirs;
  }
  put_object(claim, bytes);
  return is_latest(list_all(claims)) ? std::optional(bytes) : std::nullopt;
}

// For a server with no conditional PUT. Claims are deleted only once the object exists, so a writer that has
// missed one finds that.
void put_by_claim(const S3Url& url, const std::string& bytes, const S3Url& claims) {
  constexpr int kTries = 12;
  constexpr unsigned kMostPauseMs = 1000;
  for (int tries = 1;; ++tries) {
    const std::optional<std::string> chosen = try_to_choose(bytes, claims);
    if (find_object(url)) break;
    if (chosen) {
      put_object(url, *chosen);
      break;
    }
    if (tries == kTries) fail(Fault::kFailed, "other commands keep claiming {}; try again", url.text());
    std::this_thread::sleep_for(std::chrono::milliseconds(std::random_device()() % kMostPauseMs));
  }
  for (const S3Url& one : list_all(claims)) delete_object(one);
}

}  // namespace

void abandon(const S3Upload& upload) {
  try {
    upload.abort();
  } catch (const std::exception& error) {
    log("upload_left_open", "{}", error.what());
  }
}

std::vector<S3Url> list_all(const S3Url& prefix) {
  std::vector<S3Url> urls;
  list_objects(prefix, {}, [&](const S3Page& page) {
    for (const S3Object& object : page.objects) urls.push_back(object.url);
    return true;
  });
  return urls;
}

std::unique_ptr<Output> create_object_output(const S3Url& url, const Path& scratch, uint64_t most_bytes) {
  constexpr uint64_t kMostPutBytes = 64 << 20;
  if (most_bytes <= kMostPutBytes) return std::make_unique<ObjectOutput>(url, scratch);
  return create_upload_output(url, scratch, most_bytes, [](const S3Upload& upload) {
    if (!upload.etags.empty()) return complete_upload(upload);
    abandon(upload);
    put_object(upload.url, "");
  });
}

std::unique_ptr<Output> create_upload_output(const S3Url& url, const Path& scratch, uint64_t most_bytes,
                                             std::function<void(const S3Upload&)> take) {
  return std::make_unique<UploadOutput>(url, scratch, most_bytes, std::move(take));
}

void complete_upload(const S3Upload& upload, const std::function<void()>& check) {
  if (upload.complete(check) || find_object(upload.url)) return;
  upload.abort();
  fail(Fault::kFailed, "the server has dropped the unfinished upload of {}", upload.url.text());
}

void put_object_once(const S3Url& url, const std::string& bytes, const S3Url& notes) {
  // Only a refusal proves that the server heeds conditions.
  put_object(notes + "probe", "");
  if (!put_object_if_absent(notes + "probe", "")) return put_by_claim(url, bytes, notes + "claims/");
  put_object_if_absent(url, bytes);
}

}  // namespace prefixsort
