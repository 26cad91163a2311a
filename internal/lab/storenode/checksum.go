package storenode

import (
	"crypto/md5"
	"crypto/sha1"
	"crypto/sha256"
	"encoding/base64"
	"hash"
	"hash/crc32"
	"hash/crc64"
	"net/http"
)

var nvmeTable = crc64.MakeTable(0x9a6c9329ac4bc9b5)

// checksumHeaders has the algorithm of each header with which S3 verifies a PUT.
var checksumHeaders = map[string]func() hash.Hash{
	"Content-Md5":              md5.New,
	"X-Amz-Checksum-Sha1":      sha1.New,
	"X-Amz-Checksum-Sha256":    sha256.New,
	"X-Amz-Checksum-Crc32":     func() hash.Hash { return crc32.NewIEEE() },
	"X-Amz-Checksum-Crc32c":    func() hash.Hash { return crc32.New(crc32.MakeTable(crc32.Castagnoli)) },
	"X-Amz-Checksum-Crc64nvme": func() hash.Hash { return crc64.New(nvmeTable) },
}

func verifyChecksums(header http.Header, body []byte) *s3Error {
	for name, newHash := range checksumHeaders {
		for _, expected := range header[name] {
			digest := newHash()
			digest.Write(body)
			if base64.StdEncoding.EncodeToString(digest.Sum(nil)) != expected {
				return &s3Error{http.StatusBadRequest, "BadDigest", "The body does not match " + name + "."}
			}
		}
	}
	return nil
}
