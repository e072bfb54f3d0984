#include "export/shared_draft.h"

#include <fmt/format.h>

namespace prefixsort {

std::unique_ptr<SharedDraft> SharedDraft::open(const std::string& target, const std::string& id,
                                               const Roots& roots, const Uploads& uploads) {
  return is_s3_url(target) ? open_s3_draft(target, id, roots, uploads) : open_folder_draft(target, id, roots);
}

std::string SharedDraft::drafts_name(std::string_view target_name) {
  return fmt::format(".{}.prefixsort-drafts", target_name);
}

}  // namespace prefixsort
