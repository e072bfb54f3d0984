#include "export/s3_output.h"

#include <random>
#include <thread>
#include <utility>

#include "base/checksum.h"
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
    if (spool_.bytes() > 0 || upload_.etags.empty()) add_part();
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

S3Url claims_for(const std::string& bytes, const S3Url& claims) {
  return claims + fmt::format("{:016x}-", checksum(bytes));
}

// For a server with no conditional PUT. Each writer puts a claim and then lists all claims, so of two at
// least one sees the other's. Whoever sees one for other bytes steps back for a random while.
//
// A claim has the bytes, and a later writer takes them for its own, since the first may have died.
void put_by_claim(const S3Url& url, std::string bytes, const S3Url& claims) {
  constexpr int kTries = 12;
  constexpr unsigned kMostPauseMs = 1000;
  std::random_device dice;
  for (int tries = 1;; ++tries) {
    const std::vector<S3Url> earlier = list_all(claims);
    for (const S3Url& one : earlier) {
      const std::optional<std::string> theirs = get_object(one);
      if (theirs && one.key.starts_with(claims_for(*theirs, claims).key)) bytes = *theirs;
    }
    const S3Url ours = claims_for(bytes, claims);
    const S3Url claim = ours + std::to_string(dice());
    put_object(claim, bytes);
    std::vector<S3Url> rivals = list_all(claims);
    std::erase_if(rivals, [&](const S3Url& one) { return one.key.starts_with(ours.key); });
    const bool decided = find_object(url).has_value();
    if (!decided && rivals.empty()) put_object(url, bytes);
    delete_object(claim);
    if (decided || rivals.empty()) {
      for (const S3Url& one : earlier) delete_object(one);
      return;
    }
    if (tries == kTries)
      fail(Fault::kBadInput, "another command has claimed {}; finish that one, or delete {}", url.text(),
           rivals.front().text());
    std::this_thread::sleep_for(std::chrono::milliseconds(dice() % kMostPauseMs));
  }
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
  return create_upload_output(url, scratch, most_bytes, complete_upload);
}

std::unique_ptr<Output> create_upload_output(const S3Url& url, const Path& scratch, uint64_t most_bytes,
                                             std::function<void(const S3Upload&)> take) {
  return std::make_unique<UploadOutput>(url, scratch, most_bytes, std::move(take));
}

void complete_upload(const S3Upload& upload) {
  if (upload.complete() || find_object(upload.url)) return;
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
