import numpy as np
from sklearn.cluster import KMeans
from sklearn.decomposition import PCA
from sklearn.linear_model import Ridge
from sklearn.model_selection import train_test_split
from sklearn.naive_bayes import GaussianNB
from sklearn.preprocessing import StandardScaler

from . import program


def _table(profiles):
    return profiles.reshape(-1, profiles.shape[-1])


@program(tolerance=0.02)
def kmeans(profiles):
    return np.sort(KMeans(n_clusters=5, random_state=0).fit(_table(profiles)).cluster_centers_, 0)


@program(tolerance=1e-3)
def naive_bayes(profiles):
    table = _table(profiles)
    is_warm = table[:, 0] > 20
    return GaussianNB().fit(table, is_warm).theta_


@program(tolerance=1e-3)
def pca(profiles):
    return PCA(n_components=3).fit_transform(_table(profiles))


@program(tolerance=1e-3)
def eofs(profiles):
    pca = PCA(n_components=3, random_state=0).fit(profiles.reshape(len(profiles), -1))
    return pca.explained_variance_ratio_


@program
def standard_scaler(profiles):
    return StandardScaler().fit_transform(_table(profiles))


@program(tolerance=1e-3)
def ridge(profiles):
    table = _table(profiles)
    return Ridge().fit(table[:, :8], table[:, -1]).coef_


@program
def split(profiles):
    return train_test_split(_table(profiles), random_state=0)
