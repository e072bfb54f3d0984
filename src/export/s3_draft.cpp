// S3 cannot rename. So each file is sent to its final key as a multipart upload, which stays invisible until
// `publish` completes it. Notes are objects under .TARGET.prefixsort-drafts/ID/. A file's own note,
// NAME.upload, has the upload's id and then its parts' ETags, one a line.
#include <fmt/ranges.h>

#include <random>
#include <sstream>
#include <thread>
#include <utility>

#include "base/error.h"
#include "base/log.h"
#include "export/draft_folder.h"
#include "export/shared_draft.h"
#include "sorter/crew.h"

namespace prefixsort {
namespace {

constexpr std::string_view kUploadSuffix = ".upload";
constexpr const char* kSuccessFile = "_SUCCESS";  // as Hadoop and Spark write it
constexpr size_t kRequestsAtOnce = 16;

void abandon(const S3Upload& upload) {
  try {
    upload.abort();
  } catch (const std::exception& error) {
    log("upload_left_open", "{}", error.what());
  }
}

class NoteOutput final : public Output {
 public:
  NoteOutput(S3Url url, const Path& scratch) : url_(std::move(url)), spool_(scratch) {}
  void write(std::string_view bytes) override { spool_.append(bytes); }
  void finish() override { put_object(url_, spool_); }

 private:
  S3Url url_;
  Spool spool_;
};

class UploadOutput final : public Output {
 public:
  UploadOutput(const S3Url& url, S3Url note, const SharedDraft::Uploads& uploads)
      : scratch_(uploads.scratch),
        part_bytes_(S3Upload::part_bytes(2 * uploads.text_bytes)),
        upload_(S3Upload::start(url)),
        note_(std::move(note)) {}

  ~UploadOutput() override {
    if (!noted_) abandon(upload_);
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
    noted_ = true;
    put_object(note_, fmt::format("{}\n{}\n", upload_.id, fmt::join(upload_.etags, "\n")));
  }

 private:
  void add_part() { upload_.add_part(std::exchange(spool_, Spool(scratch_))); }

  Path scratch_;
  Spool spool_{scratch_};  // since a request may have to be sent again
  uint64_t part_bytes_;    // with room for keys that packing makes longer
  S3Upload upload_;
  S3Url note_;
  bool noted_ = false;
};

std::vector<S3Url> list_all(const S3Url& prefix) {
  std::vector<S3Url> urls;
  list_objects(prefix, {}, [&](const S3Page& page) {
    for (const S3Object& object : page.objects) urls.push_back(object.url);
    return true;
  });
  return urls;
}

class S3Draft final : public SharedDraft {
 public:
  S3Draft(const std::string& target, std::string id, const Roots& roots, Uploads uploads)
      : target_(S3Url::parse_folder(target)),
        id_(std::move(id)),
        uploads_(std::move(uploads)),
        drafts_(S3Url::parse_folder(drafts_of(target))) {
    roots.check(target_);
    roots.check(drafts_);
  }

  std::unique_ptr<Output> create(const std::string& name) const override {
    return std::make_unique<UploadOutput>(target_ + name, note(name) + kUploadSuffix, uploads_);
  }

  std::unique_ptr<Output> create_note(const std::string& name) const override {
    return std::make_unique<NoteOutput>(note(name), uploads_.scratch);
  }

  InputFile open_note(const std::string& name) const override {
    const std::optional<S3Object> object = find_object(note(name));
    if (!object) fail(Fault::kFailed, "{} has disappeared", note(name).text());
    return InputFile(*object);
  }

  std::set<std::string> begin() const override {
    if (is_published()) refuse_occupied(target_.text());
    check_vacant_or_ours();
    std::vector<std::string> names;
    for (const S3Url& url : list_all(note(""))) names.push_back(url.key.substr(note("").key.size()));
    Crew().share(names.size(), kRequestsAtOnce, [&](size_t at) {
      if (!names[at].ends_with(kUploadSuffix)) return;
      names[at].resize(names[at].size() - kUploadSuffix.size());
      // Servers drop an upload that has been open for days.
      const S3Upload upload = noted_upload(names[at]);
      if (!upload.is_open() && !find_object(upload.url)) names[at].clear();
    });
    return {names.begin(), names.end()};
  }

  // The id is written first, and only if there is none, so two exports cannot mix their files. The marker is
  // an upload too, which `clear` aborts, so a node that was paused here cannot write it once another has.
  void publish(const std::vector<std::string>& names) const override {
    check_vacant_or_ours();
    if (honours_conditions()) {
      put_object_if_absent(target_ + kIdFile, id_);
    } else {
      write_id_by_claim();
    }
    S3Upload marker = S3Upload::start(target_ + kSuccessFile);
    try {
      marker.add_part(Spool(uploads_.scratch));
      if (!is_ours()) refuse_occupied(target_.text());
      // The last name may be an index of the others.
      Crew().share(names.size() - 1, kRequestsAtOnce, [&](size_t at) { complete(noted_upload(names[at])); });
      complete(noted_upload(names.back()));
      if (!is_ours()) refuse_occupied(target_.text());
      complete(marker);
    } catch (const Error&) {
      abandon(marker);
      throw;
    }
  }

  bool is_published() const override { return find_object(target_ + kSuccessFile) && is_ours(); }

  void clear() const override {
    const std::vector<S3Url> notes = list_all(drafts_);
    Crew().share(notes.size(), kRequestsAtOnce, [&](size_t at) { delete_object(notes[at]); });
    // MinIO lists uploads only by their whole key.
    for (const S3Url& prefix : {target_ + kSuccessFile, target_}) {
      for (const S3Upload& upload : S3Upload::list(prefix)) {
        if (upload.url.key.find('/', target_.key.size()) == std::string::npos) upload.abort();
      }
    }
  }

 private:
  S3Url note(const std::string& name) const { return drafts_ + id_ + "/" + name; }
  bool is_ours() const { return get_object(target_ + kIdFile) == id_; }

  // Only a refusal proves it.
  bool honours_conditions() const {
    put_object(note("probe"), "");
    return put_object_if_absent(note("probe"), "");
  }

  // For a server with no conditional PUT. Each export puts a claim and then lists all claims, so of two at
  // least one sees the other's. Whoever sees another steps back for a random while.
  void write_id_by_claim() const {
    constexpr int kTries = 12;
    constexpr unsigned kMostPauseMs = 1000;
    const S3Url claims = drafts_ + "claims/";
    const S3Url ours = claims + id_ + "-";
    std::random_device dice;
    for (int tries = 1;; ++tries) {
      const S3Url claim = ours + std::to_string(dice());
      put_object(claim, "");
      std::vector<S3Url> rivals = list_all(claims);
      std::erase_if(rivals, [&](const S3Url& url) { return url.key.starts_with(ours.key); });
      const bool decided = find_object(target_ + kIdFile).has_value();
      if (!decided && rivals.empty()) put_object(target_ + kIdFile, id_);
      delete_object(claim);
      if (decided || rivals.empty()) return;
      if (tries == kTries)
        fail(Fault::kBadInput, "another export has claimed {}; finish that one, or delete {}", target_.text(),
             rivals.front().text());
      std::this_thread::sleep_for(std::chrono::milliseconds(dice() % kMostPauseMs));
    }
  }

  void check_vacant_or_ours() const {
    bool vacant = true;
    list_objects(target_, {}, [&](const S3Page& page) {
      for (const S3Object& object : page.objects) vacant = vacant && object.url.key == target_.key;
      return vacant;
    });
    if (!vacant && !is_ours()) refuse_occupied(target_.text());
  }

  S3Upload noted_upload(const std::string& name) const {
    const InputFile file = open_note(name + std::string(kUploadSuffix));
    std::istringstream lines(file.read_at(0, file.size()));
    S3Upload upload{target_ + name};
    std::getline(lines, upload.id);
    for (std::string etag; std::getline(lines, etag);) upload.etags.push_back(etag);
    return upload;
  }

  // Without its upload, a file is written again when the export resumes.
  static void complete(const S3Upload& upload) {
    if (upload.complete() || find_object(upload.url)) return;
    upload.abort();
    fail(Fault::kFailed, "the server has dropped the unfinished upload of {}", upload.url.text());
  }

  S3Url target_;
  std::string id_;
  Uploads uploads_;
  S3Url drafts_;
};

}  // namespace

std::unique_ptr<SharedDraft> open_s3_draft(const std::string& target, const std::string& id,
                                           const Roots& roots, const SharedDraft::Uploads& uploads) {
  return std::make_unique<S3Draft>(target, id, roots, uploads);
}

}  // namespace prefixsort
