#include "s3/request.h"

#include <gtest/gtest.h>

#include "base/error.h"
#include "s3/client.h"

namespace prefixsort {
namespace {

S3Settings settings_of(HttpFields variables) {
  return S3Settings::read([&](const char* name) { return variables[name]; });
}

// The example "GET Object" of the S3 reference, under "Signature Calculations for the Authorization Header".
TEST(S3RequestTest, SignsAsTheReferenceDoes) {
  const S3Settings settings =
      settings_of({{"AWS_ACCESS_KEY_ID", "AKIAIOSFODNN7EXAMPLE"},
                   {"AWS_SECRET_ACCESS_KEY", "wJalrXUtnFEMI/K7MDENG/bPxRfiCYEXAMPLEKEY"}});
  const S3Request request{"GET", {"examplebucket", "test.txt"}, {}, {{"range", "bytes=0-9"}}};
  const HttpFields headers =
      request.signed_headers(settings, {.authority = "examplebucket.s3.amazonaws.com"}, 1'369'353'600);
  EXPECT_TRUE(headers.at("authorization")
                  .ends_with("Signature=f0e8bdb87c964420e857bd35b5d6ed310bd44f0170aba48dd91039c6036bdb41"));
}

TEST(S3SettingsTest, FindsTheEndpoint) {
  const S3Settings aws = settings_of({{"AWS_DEFAULT_REGION", "eu-west-1"}});
  EXPECT_EQ(aws.endpoint_of("crawl").host, "crawl.s3.eu-west-1.amazonaws.com");
  EXPECT_EQ(aws.endpoint_of("crawl").path, "");
  EXPECT_EQ(aws.endpoint_of("a.org").host, "s3.eu-west-1.amazonaws.com");
  EXPECT_EQ(aws.endpoint_of("a.org").path, "/a.org");
  const S3Endpoint own =
      settings_of({{"AWS_ENDPOINT_URL", "https://other"}, {"AWS_ENDPOINT_URL_S3", "http://[::1]:9000/"}})
          .endpoint_of("crawl");
  EXPECT_EQ(std::tie(own.tls, own.host, own.port, own.authority, own.path),
            std::tuple(false, "::1", "9000", "[::1]:9000", "/crawl"));
  EXPECT_THROW(settings_of({{"AWS_ENDPOINT_URL", "minio:9000"}}).endpoint_of("crawl"), Error);
  EXPECT_THROW(settings_of({{"AWS_ACCESS_KEY_ID", "alone"}}), Error);
}

TEST(S3SettingsTest, TakesOneProfileOfACredentialsFile) {
  S3Settings settings = settings_of({{"AWS_SHARED_CREDENTIALS_FILE", "/f"}, {"AWS_PROFILE", "a.b"}});
  settings.take_credentials(
      "# renewed hourly\r\n[default]\r\naws_session_token=x\r\n\r\n[a.b] ; ours\r\naws_access_key_id = id\r\n"
      "aws_secret_access_key=s/+\r\naws_session_token = t==");
  EXPECT_EQ(std::tie(settings.access_key, settings.secret_key, settings.session_token),
            std::tuple("id", "s/+", "t=="));
  for (const char* text : {"", "[a.b", "[a.b]\naws_access_key_id = id\n"})
    EXPECT_THROW(settings.take_credentials(text), Error) << text;
}

TEST(S3SettingsTest, AServerCannotNameAHostForARegion) {
  EXPECT_FALSE(note_region("crawl", "example.org/"));
  EXPECT_TRUE(note_region("crawl", "eu-west-1"));
}

TEST(S3UploadTest, TenThousandPartsHoldAnyObject) {
  for (const uint64_t bytes : {uint64_t{0}, uint64_t{83'886'080'001}, uint64_t{5} << 40}) {
    EXPECT_GE(S3Upload::part_bytes(bytes) * 10'000, bytes);
    EXPECT_GE(S3Upload::part_bytes(bytes), uint64_t{5} << 20);
    EXPECT_LE(S3Upload::part_bytes(bytes), uint64_t{5} << 30);
  }
}

}  // namespace
}  // namespace prefixsort
