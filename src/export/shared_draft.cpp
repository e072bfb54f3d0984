#include "export/shared_draft.h"

#include "base/disk_call.h"
#include "base/error.h"
#include "export/draft_folder.h"

namespace prefixsort {

std::unique_ptr<SharedDraft> SharedDraft::open(const std::string& target, const std::string& id,
                                               const Roots& roots, const Uploads& uploads) {
  return is_s3_url(target) ? open_s3_draft(target, id, roots, uploads) : open_folder_draft(target, id, roots);
}

std::string SharedDraft::drafts_of(const std::string& target) {
  const DiskCall call(Storage::kOutput);
  std::string path;
  if (is_s3_url(target)) {
    const S3Url url = S3Url::parse_folder(target);
    path = url.text();
    path.pop_back();
    if (url.key.empty() || path.ends_with('/'))
      fail(Fault::kUsage, "{} names no folder; write s3://BUCKET/FOLDER", target);
  } else {
    path = resolve_target(target);
  }
  return path.insert(path.rfind('/') + 1, ".") + ".prefixsort-drafts/";
}

}  // namespace prefixsort
