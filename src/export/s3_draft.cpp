// S3 cannot rename. So each file is sent to its final key as a multipart upload, which stays invisible until
// `publish` completes it. Notes are objects under .TARGET.prefixsort-drafts/ID/. A file's own note,
// NAME.upload, has the upload's id and then its parts' ETags, one a line.
#include <fmt/ranges.h>

#include <sstream>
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

// Bytes on their way to S3. A file holds them, since a request may have to be sent again.
class Spool {
 public:
  explicit Spool(Path folder) : folder_(std::move(folder)), file_(File::temporary(folder_)) {}

  void append(std::string_view bytes) {
    file_.write_at(bytes_, bytes);
    bytes_ += bytes.size();
  }
  uint64_t bytes() const { return bytes_; }
  File take() {
    bytes_ = 0;
    return std::exchange(file_, File::temporary(folder_));
  }

 private:
  Path folder_;
  File file_;
  uint64_t bytes_ = 0;
};

class NoteOutput final : public Output {
 public:
  NoteOutput(S3Url url, const Path& scratch) : url_(std::move(url)), spool_(scratch) {}
  void write(std::string_view bytes) override { spool_.append(bytes); }
  void finish() override { put_object(url_, spool_.take()); }

 private:
  S3Url url_;
  Spool spool_;
};

class UploadOutput final : public Output {
 public:
  UploadOutput(const S3Url& url, S3Url note, const Path& scratch)
      : spool_(scratch), upload_(S3Upload::start(url)), note_(std::move(note)) {}

  ~UploadOutput() override {
    try {
      if (!noted_) upload_.abort();
    } catch (const std::exception& error) {
      log("upload_left_open", "{}", error.what());
    }
  }

  // S3 allows 10,000 parts, so their size doubles after every thousand.
  void write(std::string_view bytes) override {
    constexpr uint64_t kFirstPartBytes = 8 << 20;
    spool_.append(bytes);
    if (spool_.bytes() >= kFirstPartBytes << (upload_.etags.size() / 1000)) upload_.add_part(spool_.take());
  }

  void finish() override {
    if (spool_.bytes() > 0 || upload_.etags.empty()) upload_.add_part(spool_.take());
    noted_ = true;
    put_object(note_, fmt::format("{}\n{}\n", upload_.id, fmt::join(upload_.etags, "\n")));
  }

 private:
  Spool spool_;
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
  S3Draft(const std::string& target, std::string id, const Roots& roots, Path scratch)
      : target_(S3Url::parse_folder(target)), id_(std::move(id)), scratch_(std::move(scratch)) {
    const std::string key = target_.key.substr(0, target_.key.size() - 1);
    const size_t name_start = key.rfind('/') + 1;
    if (name_start == key.size()) fail(Fault::kUsage, "{} names no folder; write s3://BUCKET/FOLDER", target);
    drafts_ = {target_.bucket, key.substr(0, name_start) + drafts_name(key.substr(name_start)) + "/"};
    roots.check(target_);
    roots.check(drafts_);
  }

  std::unique_ptr<Output> create(const std::string& name) const override {
    return std::make_unique<UploadOutput>(target_ + name, note(name) + kUploadSuffix, scratch_);
  }

  std::unique_ptr<Output> create_note(const std::string& name) const override {
    return std::make_unique<NoteOutput>(note(name), scratch_);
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

  // The id is written first, and only if there is none, so two exports cannot mix their files.
  void publish(const std::vector<std::string>& names) const override {
    check_vacant_or_ours();
    put_object_if_absent(target_ + kIdFile, id_);
    if (!is_ours()) refuse_occupied(target_.text());
    // The last name may be an index of the others.
    Crew().share(names.size() - 1, kRequestsAtOnce, [&](size_t at) { complete(names[at]); });
    complete(names.back());
    put_object(target_ + kSuccessFile, "");
  }

  bool is_published() const override { return find_object(target_ + kSuccessFile) && is_ours(); }

  void clear() const override {
    const std::vector<S3Url> notes = list_all(drafts_);
    Crew().share(notes.size(), kRequestsAtOnce, [&](size_t at) { delete_object(notes[at]); });
    for (const S3Upload& upload : S3Upload::list(target_)) {
      if (upload.url.key.find('/', target_.key.size()) == std::string::npos) upload.abort();
    }
  }

 private:
  S3Url note(const std::string& name) const { return drafts_ + id_ + "/" + name; }
  bool is_ours() const { return get_object(target_ + kIdFile) == id_; }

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

  void complete(const std::string& name) const {
    const S3Upload upload = noted_upload(name);
    if (!upload.complete() && !find_object(upload.url))
      fail(Fault::kFailed, "the server has dropped the unfinished upload of {}", upload.url.text());
  }

  S3Url target_;
  std::string id_;
  Path scratch_;
  S3Url drafts_;
};

}  // namespace

std::unique_ptr<SharedDraft> open_s3_draft(const std::string& target, const std::string& id,
                                           const Roots& roots, const Path& scratch) {
  return std::make_unique<S3Draft>(target, id, roots, scratch);
}

}  // namespace prefixsort
