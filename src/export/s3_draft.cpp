// S3 cannot rename. So each file is sent to its final key as a multipart upload, which stays invisible until
// `publish` completes it. Notes are objects under .TARGET.prefixsort-drafts/ID/. A file's own note,
// NAME.upload, has the upload's id and then its parts' ETags, one a line.
#include <fmt/ranges.h>

#include <atomic>
#include <sstream>
#include <utility>

#include "base/error.h"
#include "export/draft_folder.h"
#include "export/s3_output.h"
#include "export/shared_draft.h"
#include "sorter/crew.h"

namespace prefixsort {
namespace {

constexpr std::string_view kUploadSuffix = ".upload";
constexpr const char* kSuccessFile = "_SUCCESS";  // as Hadoop and Spark write it
constexpr const char* kFilesNote = "files";       // their names, once all are there
constexpr size_t kRequestsAtOnce = 16;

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
    return create_upload_output(
        target_ + name, uploads_.scratch, 2 * uploads_.text_bytes,  // packing may grow keys
        [url = note(name) + kUploadSuffix, notes = note("")](S3Upload upload) {
          if (upload.etags.empty()) upload.add_nothing(notes);
          put_object(url, fmt::format("{}\n{}\n", upload.id, fmt::join(upload.etags, "\n")));
        });
  }

  std::unique_ptr<Output> create_note(const std::string& name) const override {
    return create_object_output(note(name), uploads_.scratch);
  }

  InputFile open_note(const std::string& name) const override {
    const std::optional<S3Object> object = find_object(note(name));
    if (!object) fail(Fault::kFailed, "{} has disappeared", note(name).text());
    return InputFile(*object);
  }

  std::set<std::string> begin() const override {
    check_vacant_or_ours();
    std::vector<std::string> names;
    for (const S3Url& url : list_all(note(""))) names.push_back(url.key.substr(note("").key.size()));
    Crew().share(names.size(), kRequestsAtOnce, [&](size_t at) {
      if (!names[at].ends_with(kUploadSuffix)) return;
      names[at].resize(names[at].size() - kUploadSuffix.size());
      if (is_lost(names[at])) names[at].clear();
    });
    return {names.begin(), names.end()};
  }

  // The id is written first, and only if there is none, so two exports cannot mix their files. The marker is
  // an upload too, which `clear` aborts, so a node that was paused here cannot write it once another has.
  void publish(const std::vector<std::string>& names, const std::function<void()>& check) const override {
    check_vacant_or_ours();
    put_object(note(kFilesNote), fmt::to_string(fmt::join(names, "\n")));
    put_object_once(target_ + kIdFile, id_, drafts_);
    withdraw_late_id(names.back());
    S3Upload marker = S3Upload::start(target_ + kSuccessFile);
    try {
      marker.add_nothing(note(""));
      if (!is_ours()) refuse_occupied(target_.text());
      complete_upload(noted_upload(names.front()), [&] { check_unless_there(names.front(), check); });
      // The last name may be an index of the others.
      if (names.size() > 1) {
        Crew().share(names.size() - 2, kRequestsAtOnce,
                     [&](size_t at) { complete_upload(noted_upload(names[at + 1])); });
        complete_upload(noted_upload(names.back()));
      }
      if (!is_ours()) refuse_occupied(target_.text());
      complete_upload(marker);
    } catch (const Error&) {
      abandon(marker);
      throw;
    }
  }

  void withdraw() const override {
    if (is_ours()) give_up(read_lines(kFilesNote));
  }

  bool is_published() const override { return find_object(target_ + kSuccessFile) && is_ours(); }

  std::optional<EarlierTry> find_earlier_try() const override {
    const std::optional<std::string> id = get_object(target_ + kIdFile);
    if (!id || id == id_ || id->size() != id_.size() || !id->starts_with(id_.substr(0, id_.size() / 2)))
      return std::nullopt;
    auto draft = std::make_unique<S3Draft>(*this);
    draft->id_ = *id;
    if (!find_object(draft->note(kFilesNote))) return std::nullopt;
    std::vector<std::string> files = draft->read_lines(kFilesNote);
    std::atomic<bool> has_lost_one = false;
    Crew().share(files.size(), kRequestsAtOnce, [&](size_t at) {
      if (draft->is_lost(files[at])) has_lost_one = true;
    });
    if (!has_lost_one) return EarlierTry{std::move(draft), std::move(files)};
    draft->give_up(files);
    return std::nullopt;
  }

  bool may_be_found() const override {
    try {
      return !list_all(note("")).empty();
    } catch (const Error&) {
      return true;
    }
  }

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

  // Once a file has appeared, as by a try whose answer was lost, the export can only be finished.
  void check_unless_there(const std::string& name, const std::function<void()>& check) const {
    try {
      check();
    } catch (const Error&) {
      if (!find_object(target_ + name)) throw;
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

  // Servers drop an upload that has been open for days.
  bool is_lost(const std::string& name) const {
    const S3Upload upload = noted_upload(name);
    return !upload.is_open() && !find_object(upload.url);
  }

  // Frees the target, unless one of the files has appeared. Their uploads go first, so no paused node can
  // complete one later.
  void give_up(const std::vector<std::string>& names) const {
    Crew().share(names.size(), kRequestsAtOnce, [&](size_t at) { noted_upload(names[at]).abort(); });
    if (!withdraw_id())
      fail(Fault::kBadInput,
           "{} has part of an earlier try, and the server has dropped the rest; remove it with its file {}, "
           "or "
           "export to another",
           target_.text(), kIdFile);
  }

  // If it is all that the target has.
  bool withdraw_id() const {
    const S3Url id = target_ + kIdFile;
    std::vector<S3Url> objects = list_all(target_);
    std::erase(objects, target_);  // which only marks the folder
    if (objects != std::vector{id} || !is_ours()) return false;
    delete_object(id);
    return true;
  }

  // The notes are gone if another node has finished this export. If the target has been deleted since, and
  // this node has put the id back, that would refuse all other exports.
  void withdraw_late_id(const std::string& name) const {
    if (find_object(note(name) + kUploadSuffix) || !withdraw_id()) return;
    fail(Fault::kFailed, "the drafts of {} were removed, as when another node has finished it",
         target_.text());
  }

  std::vector<std::string> read_lines(const std::string& name) const {
    const InputFile file = open_note(name);
    std::istringstream text(file.read_at(0, file.size()));
    std::vector<std::string> lines;
    for (std::string line; std::getline(text, line);) lines.push_back(line);
    if (lines.empty()) fail(Fault::kFailed, "{} is empty", note(name).text());
    return lines;
  }

  S3Upload noted_upload(const std::string& name) const {
    const std::vector<std::string> lines = read_lines(name + std::string(kUploadSuffix));
    return {target_ + name, lines.front(), {lines.begin() + 1, lines.end()}};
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
